//! The configurations in which all three nodes catch up. `cargo test` runs them only with `--test large`.

use witness_safety_model::catch_up::CatchUp;
use witness_safety_model::catch_up::Removed::*;

const BASE: CatchUp = CatchUp::SECOND_HOP;

witness_safety_model::define_checks! {
    holds_with_a_holder_behind_a_wiped_peer: Holds, BASE;
    limit_hostile_peer: Violated, CatchUp { has_hostile_peer: true, ..BASE };
    needs_quorum: Violated, CatchUp { removed: Quorum, ..BASE };
    needs_abstention: Violated, CatchUp { removed: Abstention, ..BASE };
    needs_turn_at_the_source: Violated, CatchUp { removed: SourceHasTurn, ..BASE };
    needs_forwarded_fence: Violated, CatchUp { removed: ForwardedFence, ..BASE };
}
