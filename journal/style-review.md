# Review of structure and vocabulary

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
