//! A file for `key import` survives the rewrite that marks it, or gets an error that is plain text.
#![no_main]

use witness_relay::signer::Interchange;

libfuzzer_sys::fuzz_target!(|text: &str| {
    match Interchange::parse_text(text) {
        Ok(parsed) => assert_eq!(Interchange::parse_text(&parsed.format_text()).unwrap(), parsed),
        Err(error) => assert!(!format!("{error:#}").contains(char::is_control)),
    }
});
