# New-user trial

A model-run trial: a language model that had not seen the project followed README.md and docs/, and
read source only afterwards. No person has repeated it. Everything ran on **one machine** (32 AMD EPYC
cores, shared with other work), on loopback.

## What was done

- Installed with `cargo install --locked --git` (2 min 27 s with 6 jobs), and installed, ran and purged
  the Debian package in an overlay root. That root had no systemd, so the unit was not started.
- Built three nodes, a sentry and a private producer by hand.
- Wrote a Python client with `http.client`, which worked at the first attempt, and a Rust client with
  `witness-client`, which did not compile at first: the page did not name the module `types`.
- Made blocks late by pausing a receiver, a peer and the sentry, and by delaying a header.
- Made the usual mistakes, and saved each input file in 10 to 28 ways.

These needed no change: a wrong token, a port or data directory in use, a publish without a schedule or
with an unscheduled key, a late header in the timeline, and files with CRLF, a byte order mark, `0x` or
upper case. No file was misread. Numbers in quotes and other invalid TOML or JSON are rejected.

## What got in the way

| Situation | Observed | Change |
|---|---|---|
| Wrong peer port, or an identity that the peer does not admit | `disconnected`, and no line in this node's log | `peers` shows the last dial's result |
| Wrong `chain_id` or peer key | a clear warning every 400 ms, which used up the cap on warnings about all peers | each distinct warning once a minute |
| The sentry has no schedule | the publish succeeds, the producer is ready, nobody gets the witness, and no log says why | a relay that is not ready logs the reason |
| A sentry's schedule runs out | the warning and the alert compared with the newest header, which a sentry does not get (found in the source) | both use `tip_height` |
| The receiver is paused for 2 s | a read of 2,114 ms; the timeline said "readable 108.7 ms after the announcement" | the relay detects its own pauses: timeline, log, metric and alert |
| The sentry is paused for 2 s | a read of 2,194 ms; the timeline blamed a download of 347 ms, and `WitnessLate` measured only that | the timeline names the wait for the announcement; `witness_read_seconds` feeds the alert |
| A response with `stream=true` is aborted | not counted, so no `WitnessMissing` in the recommended mode (found in the source) | counted as a timeout |
| `chain_id` changes and the data directory stays | the relay started with the other chain's schedule | the directory is refused |
| A relay without headers is paused for 13 s | its tip stayed at 260 while the chain reached 273 | see below |
| Sending or reading the schedule by hand | three lines of `curl` | `schedule apply` and `schedule show` |
| One address for two listeners | `config check` passed | an error |
| A witness is not available | only the state's name | the message explains the state |

The tip of a relay without headers moved by at most three heights at a time, so a longer gap stopped it
until a restart. The tip activates rosters and decides which commitments a full ledger admits. With a
tip that jumps after 10 s without a move, the same pause ended with the tip at the chain's height.

For the data directory, a file with the chain ID as its content would name the old chain in the error,
but one flipped bit would prevent a start. An empty file with a hash in its name cannot be damaged.

Not changed: after a 2 s pause of one peer, its neighbor once warned that two processes may share a key.

## Sizing

150 witnesses of 20, 40 and 60 MiB, one every 2 s, read by a validator at each of the five relays.
The arithmetic in [operation.md](../docs/operation.md#sizing) held for download, disk and memory, and
the page now has the measurements. "About one copy each way" held only on average: the only sentry of
the only producer uploaded 2.11 copies, and the other three nodes 0.30 each.

## Dashboard and report

Neither Debian nor conda-forge offered Grafana, so **the dashboard has still not been rendered**. Each
panel's query was run against a Prometheus that scraped the five relays, and compared with the trial:
174 Mbit/s of download at most, and late reads and pauses after the faults. That found one defect: the
stat panels used range queries, whose last value remains after every relay has gone down. They now use
instant queries. Traffic is shown in bit/s, like the links.

The testnet's HTML report rendered correctly in Chromium. The column `held` had no explanation, and a
fault's node index read as a node count; both are labelled now.
