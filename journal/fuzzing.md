# Fuzzing

**Problem.** Peers, disks and operators supply bytes to parsers that the project wrote. None may panic or allocate by
a claim. Random bytes never pass a signature, a Merkle path or a checksum, so most targets edit a valid input, and
`node` picks from a fixture of validly signed commitments: siblings, conflicts, two signers, heights 0 and 2^64 - 1.

**Options.** Several parsers are private to the daemon. The targets compile those source files with `#[path]`. A
`cfg(fuzzing)` module in the daemon would have made them public for no other user. The hello is an ALPN name that is
compared whole, so its target runs a real TLS handshake on loopback.

## Runs

One machine (32 AMD EPYC cores, shared with builds), one core per target, 621 s each, `fuzz/run 620`. The first round
used AddressSanitizer and a limit of 64 MiB per allocation. The second, after stripe routes were added to the protocol,
used `FUZZ_SANITIZER=none` and the first round's corpus. Both had overflow checks and a limit of 2 GiB.

| Target | Inputs, first round | Inputs, second round | Peak memory, second round | Findings |
|---|---|---|---|---|
| `frames` | 3,597,087 | 8,608,973 | 33 MiB | none |
| `handshake` | 198,061 | | | none |
| `commitment` | 2,155,681 | | | none |
| `body_file` | 577,675 | | | none |
| `database` | 139,385 | | | none |
| `stored_records` | 136,401 | 881,573 | 40 MiB | none |
| `text_formats` | 1,030,345 | | | none |
| `node` | 66,752 | 251,642 | 59 MiB | none |

A third round, for wire protocol 2, ran every target for 621 s with AddressSanitizer from an empty corpus, and found
nothing. Inputs: `body_file` 564,412, `commitment` 2,192,731, `database` 158,982, `frames` 3,689,118,
`handshake` 160,107, `node` 66,053, `stored_records` 128,939, `text_formats` 1,122,362.

A run on `66a1243` found two defects. `database`: a damaged header caused a read beyond the in-memory copy, which counted as an I/O error
and not as damage. `body_file`: the file length overflowed for a witness length near 2^64, which the cache's file names cannot hold.

`node` is the weakest: a few hundred inputs a second, because each verifies signatures and hashes chunks. It deserves
hours. The scenario and history readers of the test tools have no target.

**Wrong guess.** I expected overflows on peer-supplied delays and counts. There were none. The core's defects were
budgets and timeouts that go wrong over many correct steps, which a fuzzer's checks do not see. Reading the code and
the tests in virtual time found those: see [adversaries.md](adversaries.md).
