# Bug 113: A slow name lookup kept a relay from its signer

Found by a language model testing the clients and the API.

**Symptom.** With the first of two name servers down, a relay never reconnected to its restarted signer.

**Cause.** glibc asks the second server after 5 s. The relay abandoned each lookup with its dial after 3 s, and kept no address.

**Fix.** A lookup outlives its dial and stores its result. Each dial tries the stored addresses while the name is resolved again.

**Cost.** None.

**Test.** `reaches_a_known_address_although_a_stale_one_accepts_first` in `crates/relay/src/signer/client.rs` needs the stored addresses.
A lookup that outlasts its dial was checked only on real processes with mock name servers, which needs root.
