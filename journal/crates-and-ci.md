# Extracting crates, and the cost of CI

## Crates

The daemon was one crate of 15,800 lines. Its body store and transport could be tested only through a running relay, and the fuzzers
included their private files by `#[path]`.

- `body-store` and `transport` called the core's handle, the driver and the metrics directly. Each now declares one trait for that,
  `BodyHost` and `ConnectorHost`, and the relay implements both. Neither crate depends on the core.
- Both use the buffer pool, and the body store shares file operations and the priority of commits with the record store. That needed a fourth crate, `os`.
- `Timing` moved into `link`, whose methods take it as a parameter.
- The histories of seven simulated scenarios were identical before and after. Log targets follow the crates' names, which is the one visible change.

The fuzzer of the record store still includes private files, because that store stays in the relay.

## CI

A full run took 1,150 to 1,220 s on 32 cores, against a limit of 1,200. The figures below are CPU seconds, from single runs on one machine
with a load of 30 to 70, so they are rough.

| Part | CPU seconds |
|---|--:|
| One simulated scenario with 1,000 nodes, of which there are about 36 | 230 to 680 |
| Release builds: the testnet, then the example, then the relay | 1,080, 160, 380 |
| Running the Rust tests; two thirds are the simulator's | 1,550 |

So the simulations are about half of all work, and their profile is flat: no function has over 7%. Only compilation was cut:

| Change | CPU seconds |
|---|---|
| The lints do not optimize build scripts, macros and C libraries | 370 for the whole step, where `cargo check` alone took 480 |
| The test of `cargo install` builds without optimization | 240, where an optimized relay takes an estimated 1,100 |

The two release binaries now link at the same time, the Python tools install during the builds, and a full run keeps no incremental state.
Those three were not measured.

Rejected:

- **One thread for each simulation.** The guess was that two threads waste time yielding to each other. They took 26 CPU seconds, and one thread 29.
- **`opt-level = 3` for `transfer`, `link`, `wire` and `primitives` in tests.** Three of the longest tests became 1%, 8% and 14% faster, and the crates take longer to build.

The first complete run with this schedule took 887 s on a fresh clone (one machine, 32 cores), against 1,147 to 1,220 s for 0.4.0. The simulations are the longest step, with 650 s.
