# Review of structure and vocabulary

Three model-run reviews, each by a model that had written none of the code. The [second](#second-review) reversed two
decisions of the first.

## Problem

Can a newcomer follow one chunk from the socket to the validator, and name the module that owns each rule?
This review was run by a model that had written none of the code. It read the source of every crate, except
parts of the core's wire codec, schedule, roster, records and entry selection, and the daemon's tests. Of the
other tests it read mostly the names. It did not read the benchmarks or the bodies of the fuzz targets.

## Answer

The nine steps in `docs/architecture.md` match the code. The table of owners did not: `origin`, `feeder`,
`activity`, `loss`, `shortcuts` and `receive` were missing, and `duty`, `pull`, `uplink` and `status` each held
two or three rules. Every module of `node/` is now in that table and in `node/mod.rs`.

## Changes

| Finding | Change |
|---|---|
| Both backends derived keys, built headers and schedule updates, marked faulty nodes and converted counters | One `PublicKeys`, one `mark_faulty_nodes`, one conversion |
| The core repeated its tests for an origin, a live download, a cell, a closed exchange and the length limit, the order of importers, and the sending of a request | One function each |
| The daemon computed the chain's file name digest, and synced a directory, in two places | Once each |
| `duty.rs` (514 lines), `uplink.rs` (452), `pull.rs` (414) and `status.rs` had several jobs | `duty_check`, `serve`, `load`, `requests` and `offers` are modules; the largest file of `node/` has 385 lines |
| So had the scenario's `chain.rs`, the checker's `due.rs`, the simulator's executor, and the daemon's `frame.rs` and `monitoring.rs` | Split. The frame fuzzer no longer needs a stub of `Session` |
| `receive_chunk`, `adjust_pacer`, `serve_transfer`, `request_chunks`, `check_duties` and eviction each did several steps | Named steps; the eviction order is a struct instead of a tuple |
| Four public functions and one test function had no use in the product | Removed. They were found by marking every public function as deprecated, and listing those without a warning |
| "Bypass" and "load" each had two meanings, `_SHARE` constants were divisors, and about 60 names were metaphors or lacked a noun | Renamed |
| A peer counts a request for more than 256 chunks as a flood, and requests ahead of a feeder had no bound | `send_request` splits them. Found by reading, and not seen in a run: it needs a large witness, a small cell and few links |

No configuration key or command-line option was found to be unused.

## Left as it is

- `request_from_peer` and `select_delegate` are still the hardest functions. Their conditions depend on each
  other, so a split would only pass most of the variables along.
- "Entry" means a ledger record, the cell where a witness starts, and the root's first hop in a stripe tree.
- `Peer` and `Transfer` collect the fields of many modules, so a field's owner shows only in its uses.
- `node/` is flat. Subdirectories would need a wider visibility on most methods, and the grouped table
  in `node/mod.rs` gives the same overview.
- The API's `Status` repeats fields of `NodeStatus`, because it is a public JSON type. The simulator's
  calibration repeats constants of the daemon, which it does not link. The other textual duplicates are lists of
  constants, fields or variants, and the setup of tests.

## Checks

The simulator is deterministic. Thirteen scenario files (cells, meshes, sentries, faults and adversaries, scaled
to at most about 130 nodes and a few blocks) and the random scenarios of seeds 0 to 149 were run before and after
each change of the core, and around the changes of the other crates. Every history, report and event count was
identical. That does not cover the daemon, which has its tests.

Speed, on one busy AMD EPYC machine: `diagnose FILE --blocks 3 --threads 1 --quiet` on `scenarios/reference.toml`
with a fifth of the nodes took a median of 5.61 s of CPU before the changes of the core and 5.57 s after, in
eight alternating runs of each (4.39 to 6.65 s, and 4.94 to 6.70 s). The daemon was not measured separately.

## Second review

It covered the 18,000 lines that were added after the first, and the changes that were made while it ran. It read most of the
simulator, checker, scenario and adversary crates, the real-process backends, most of `node/`, and the daemon's path of a chunk. It did
not read the daemon's storage, the wire codec, the client, the report's HTML, the Python code or the gossipsub benchmark, and of the
tests mostly the names. Searches covered long functions in the workspace, public items without a use, and all words in identifiers.
Configuration keys and options were not searched again.

The nine steps of a chunk matched the code. Finding a rule's owner was harder: `node/` had 37 files, and 51 by the end.

| Finding | Change |
|---|---|
| A listing of `node/` showed no structure, and its table was no longer short | Seven directories, each with a table of its files. The cost is `pub(crate)` in place of `pub(super)`; the fields of `Node` stay private |
| `topology` held rosters and dialing, and `duty` also the export to child cells | `dialer` and `export` |
| `fetch`, `query`, `blame`, `announce` and `slow_link` had two jobs each; `request_from_peer` had 92 lines and `receive_chunk` 66 | Split by the authors of the changes to those files. `request_from_peer`, which the first review had left, split well once its conditions were a `Server` struct |
| `forward_chunk`, `expire_requests`, `receive_request`, `send_status`, `list_candidates`, `check_connection`; the daemon's start and stop; a dozen functions of the test tools | Named steps |
| `Option<()>` only to use `?`, `Option<Option<Slot>>`, `match ()`, an index as a requester's class, five anonymous counters in the sweep | Functions that return what they find, `if`, an enum, a struct |
| The adversary chose the kind of a forgery by one counter for all peers, so with 3, 6 or 9 peers each got one kind | A counter for each peer, with a test. This is the only change of behavior |
| "Remnant", "promising", "liar", "harmless", "pile up"; `is_warm` was not the opposite of `is_cold` | Renamed |

No dead function or diary comment was found. Two public functions are used only by tests, and stay as library interface.

A search for repeated runs of six lines reported 87 pairs, and each was examined. One was a copied assertion, now a function. One more
copy, a constant of both mock validators, was found by reading. Three pairs stay although they are copies: the list of fault kinds in the
generator, whose order fixes the scenario of each seed; the fields of `Status` in a property test and a fuzz target, which are separate
workspaces; and the settings of two property tests. The others are constants, fields, signatures and the first lines of tests.
On the final code it reported 95 pairs. The new ones are of the same kinds, or region lists in the scenarios of tests.

Left as it is:

- "Entry" still has three meanings, although two of them are now in different directories.
- `Peer`, `Exchange` and `Transfer` collect the fields of many modules. `Exchange` has about 30.
- `request_ahead`, `list_candidates` and `select_requester` have about 50 lines each. The encoder and the drivers' `execute_action` are longer, as one `match` each.
- The core grew from 11,500 to 13,200 lines during the review, because late blocks were fixed with new rules. The structure is clearer, but the protocol is not simpler.

The simulator's speed is in [simulator.md](simulator.md#speed).

### Checks

The histories and reports of 41 scenario files, scaled to at most about 130 nodes, and the diagnostics, reports and event counts of the random
scenarios of seeds 0 to 199 were identical before and after the changes of the test tools, and again around those of the core.

Speed did not fall. `witness-testnet run scenarios/thirty-two-processes.toml` on one otherwise idle machine with 32 AMD EPYC cores, after one
warm-up each, in three alternating runs. The second commit has all changes since the first, not only those of this review:

| Commit | Median block, ms | Worst block, ms | CPU per node and block, ms |
|---|---|---|---|
| 41666e6 | 336, 304, 320 | 357, 333, 332 | 251, 228, 235 |
| b753e55 | 322, 317, 313 | 350, 339, 340 | 237, 238, 238 |

## Third review

It read what the others had not: the daemon's storage and configuration, the codec, the client, the Python code, and the support code of the
process tests. Of the other tests it read some of the core's, and the names and words of all.

| Finding | Change |
|---|---|
| `wire.rs` encoded and decoded, with unnamed lengths and duty types | `wire/encode.rs`, `wire/decode.rs`, and constants |
| `body_cache.rs` held the index and the directory, `record_store.rs` the queue and the store, `session.rs` also the event stream | Split |
| The client failed to connect if the kernel refused Reno. The server's copy of that call had been fixed by the first review | It ignores the refusal |
| The simulated disk evicted the lowest height, and the daemon the body that was stored first | The simulator follows the daemon |
| Eight client calls, and several system tests, repeated the reading of JSON; three repeated the applying of a roster | One function each |
| `make_`, `add`, `check` and `publish` without a noun, `_SHARE` for a fraction, a tuple for the state of commits | Renamed |

No dead code was found, and the daemon reads every configuration key. Left as it is: `tests/power_loss.py` repeats a few helpers of
`tests/relay.py`, because it is copied to hosts as one file. Each file of simulator tests has its own line that runs and checks a plan.
The search for repeated runs reported 102 pairs; the first 70 were examined by their positions, and are of the kinds listed above.
