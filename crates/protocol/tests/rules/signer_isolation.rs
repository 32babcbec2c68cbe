//! No signer keeps memory, a slot of the transfer table or the uplink from the next one.
