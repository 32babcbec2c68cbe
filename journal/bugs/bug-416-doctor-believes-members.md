# Bug 416: `doctor` believed one member, and overlooked refusals

**Found by** a language model that wrote none of the code, testing faulty peers, and another testing the operator's tools on real processes.

**Symptom.** One lying member made every host unfit, for a second process that did not exist. One that answered with empty padding confirmed a downlink of 26 times the real rate.
A host that five of six members refused was fit.

**Cause.** The identity check failed on any claim. The measurement counted the requested length. A refusal counted as a reachable member.

**Fix.** The identity check fails only on two claims, and over a fifth of the members that report a connection; fewer are a warning. A member whose padding is short leaves the measurement.
Refusals count as unreachable once any member answers. Before that, the node has not joined, and the verdict stays `incomplete`.

**What remains.** In a large roster, only a few dozen members see a real duplicate, so a hostile fifth that colludes can still claim one.

**Tests.** `crates/relay/tests/node/doctor_members.rs`.
