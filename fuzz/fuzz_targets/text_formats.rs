//! Text that operators and validators write: addresses, keys, configuration, rosters and JSON.
#![no_main]

use witness_commitment::{ChainId, Hash, PublicKey};
use witness_protocol::{ChainView, Evidence, Roster, Schedule, ScheduleUpdate, is_valid_address};
use witness_relay::config::{Address, Config, PeerAddress};
use witness_relay::types::RequestSequence;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(hash) = text.parse::<Hash>() {
        assert_eq!(hash.to_string().parse(), Ok(hash));
    }
    if let Ok(address) = text.parse::<Address>() {
        assert_eq!(address.as_str().parse::<Address>().unwrap(), address);
    }
    if let Ok(sequence) = text.parse::<RequestSequence>() {
        assert_eq!(sequence.to_string().parse(), Ok(sequence));
    }
    let _ = (text.parse::<ChainId>(), text.parse::<PeerAddress>(), is_valid_address(text));
    let _ = toml::from_str::<Config>(text);
    let _ = serde_json::from_str::<Roster>(text).map(|roster| roster.validate());
    if let Ok(roster) = toml::from_str::<Roster>(text)
        && roster.validate().is_ok()
    {
        let identity: PublicKey = roster.nodes[0].identity;
        assert_eq!(roster.find_node(&identity), Some(&roster.nodes[0]));
        // Peers download the content, and accept it only if it encodes to the same bytes again.
        let decoded: Roster = serde_json::from_slice(roster.get_content().0).unwrap();
        assert_eq!(decoded.get_hash(), roster.get_hash());
    }
    if let Ok(update) = serde_json::from_str::<ScheduleUpdate>(text)
        && let Ok(schedule) = Schedule::default().merge_update(&update, 0)
    {
        assert_eq!(schedule.merge_update(&update, 0), Ok(schedule));
    }
    if let Ok(view) = serde_json::from_str::<ChainView<Schedule>>(text)
        && let Ok(merged) = ChainView::default().merge_view(&view)
    {
        assert_eq!(merged.merge_view(&view), Ok(view));
        let json = serde_json::to_string(&merged).unwrap();
        assert_eq!(serde_json::from_str::<ChainView>(&json).unwrap(), merged.into());
    }
    if let Ok(evidence) = serde_json::from_str::<Evidence>(text) {
        assert!(evidence.verify().is_err(), "no seed has a valid signature");
    }
});
