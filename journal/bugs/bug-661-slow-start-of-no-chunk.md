# Bug 661: the slow start of no chunk overflows

**Found by** the project's tests in a debug build, after the changes for [meshes](../fixed-meshes.md) had been checked only with release builds.

**Symptom.** A debug build's event loop panicked. In a release build, a mesh connection whose round trip holds under two chunks never counted as having an open window.

**Cause.** `get_slow_start_us` subtracted 1 from a logarithm of 0, and two new callers passed 0 chunks.

**Fix.** No chunk takes no round trip.

**Test.** Over 100 tests of meshes in `witness-protocol`, `witness-relay` and `witness-simulator` failed.
