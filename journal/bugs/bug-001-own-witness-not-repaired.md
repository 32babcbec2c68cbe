# Bug 1: A producer did not keep the intact copy of its damaged witness

Found by a language model testing storage.

**Symptom.** An unfinalized `.own` file was damaged or missing. The producer downloaded the witness again and delivered it, but once
the caches had moved on it was `unavailable` everywhere.

**Cause.** Three rules decided what reaches the disk, and none asked who had signed it. The core offered only heights of the node's
share, and no body that it had fetched for a peer. The disk cache recognized an own body only by its old index entry, so the copy of
a missing file was evictable.

**Fix.** A body is own if one of the relay's producer keys signed it and its height is not final. The daemon takes such a body from
memory when it completes or is accepted, whatever the core offers. That alone would still lose a witness that nobody reads in time.
So one repair queue holds every own body whose file is missing at the start, is missing after its acceptance, or failed a read. An
attempt tries the file, the memory cache and the peers, in that order. The delay doubles from 1 s to 60 s, and at most one download
starts per second. The queue replaces a recheck that read a file with a permanent error every second.

**Cost.** A standby cannot tell the primary's witnesses from those whose files it has lost, so it keeps both until they are final,
within `unfinalized_limit_mib`. Files are not scrubbed: damage that no read meets stays unknown.

**Tests.** `crates/relay/tests/node/own_bodies.rs`: `repairs_a_damaged_file_inside_and_outside_its_share`,
`repairs_a_file_whose_damage_a_peer_reveals` and `fetches_a_missing_file_although_nobody_reads_it`.
