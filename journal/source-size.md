# The size of the product's source

The product had 45,800 lines at `d59cfd4` (0.4.0). The target for 0.5.0 was 39,000 without its new features.
**It was missed: the count is 54,000 without them, and 64,100 with them.**

## Method

The count is `wc -l` of the `.rs` files under `crates/*/src`, with blank lines, comments and inline tests, which is how the target was set.
At `d59cfd4`, five of those crates were test tools, which are now under `tools/` and are left out. The second figure of each cell omits
files named `*tests.rs` and each inline `#[cfg(test)]` module. "0.5.0" is the commit that added this entry.

A file belongs to a feature if that is its main job. Lines that a feature added to a shared file, such as the configuration, the client or
the scheduler, count as the rest. So the features' figures are lower bounds, and the rest is an upper bound.

| Part | Files | 0.4.0 | 0.5.0 |
|---|---|--:|--:|
| Network report | `network_report`, `html`, `cli/network*`, `query/{mod,summary}`, `node/queries`, `wire/query` | | 2,185 / 1,944 |
| History and sync | each `history` and `archive`, `strategy/archives`, `backfill`, `holdings`, `api/{import,sync}`, `storage/retention` | | 2,090 / 2,090 |
| Doctor | `doctor`, `cgroups`, `query/probe`, `wire/probe`; formerly `config_warnings` | 39 / 39 | 1,886 / 1,870 |
| Timelines | `timelines`, `wait_meter`, `cli/timeline`, `delay_cause`, `host_usage`, `transfer/probe` | 412 / 301 | 1,154 / 937 |
| Access and keys | `api/access`, `keystore`, `web3signer`, `tokens` | | 848 / 833 |
| Bans and roster edits | each `bans`, `label`, `cli/{peers,roster_diff,roster_edit}`, `peer_selector` | | 662 / 623 |
| Embedding | `relay/{handle,error}`, `api/direct`, `os/threads` | | 561 / 530 |
| Followers | each `followers`, `init_group`, `observer_load` | | 370 / 346 |
| Shared buffers | `shared_buffer`, `shared_buffers`, `shared_memory` | | 331 / 277 |
| **The rest** | | **45,333** / 43,051 | **54,020** / 50,927 |
| Total | | 45,784 / 43,391 | 64,107 / 60,377 |

The rest grew by 8,687 lines:

| Crates | 0.4.0 | 0.5.0 |
|---|--:|--:|
| `relay`, with `transport`, `body-store` and `os` | 15,512 | 19,355 |
| `transfer`, with `link` | 10,405 | 13,067 |
| The others | 19,416 | 21,598 |

## What was tried

The guess was that so much growth had left copies and dead code behind. It was wrong.

| Search | Result |
|---|---|
| Passages of six or more equal lines | 43 pairs. Most are the setup of tests, and those in the product are mostly signatures and enum variants that cross a crate's boundary. A roster entry, a lookup request and a progress bar now have one constructor each |
| Public functions, constants and fields without a use outside tests, in all crates but the client | Four functions were removed. The others are the embedding API, hooks that tests or fuzzers need (`count_connections`, `is_outbound`, `get_verification_count`, `get_witness_root`), and helpers that the tests of several crates share (`merge_update`, `build_empty`, `PATH_LEN_MAX`) |
| Unused dependencies, Cargo features, Boolean constants as switches | One unused development dependency |
| Code for earlier releases, by a search of the comments | All of it reads stored data, or serves a peer or a signer during a rolling upgrade |

A search by name misses an unused function whose name another one shares. The exact method is to mark each public item `#[deprecated]`
with a unique note in a copy of the source, run `cargo check --workspace`, and list the notes that no warning has.

These changes saved about 50 lines of tests and none of the product, where longer names and a constructor took as many. Splitting six files with several jobs added about 120, in imports and module comments.
The files above 450 lines went from 18 at 0.4.0 to 9. The histories of five simulated scenarios were identical before and after:
`mesh/line`, `chain/roster-changes`, `followers/rollback-and-rosters`, `history/archives` and `sentries/late-schedule-and-crash`.

So the size is that of the rules. Reaching 39,000 lines means removing mechanisms, which changes behavior and needs the corpus and the hosts again.
Four vague names remain in `transfer` and `link`: `Outbox`, `Exchange`, `Server` and `queue_us`.
