//! Part of witness-relay.
