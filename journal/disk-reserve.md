# Disk space: a cap, a reserve, and eviction after a failed write

Figures are from one virtual machine with 32 cores and Linux 7.3, which other jobs shared. The volumes are loop devices, or a tmpfs.

## Problem

`statvfs` omits quotas. The body store guessed them: a failed write lowered an *observed limit*, and four kinds of probes allocated and freed bytes to raise it again,
to test a publish, and to warn. Each probe had a variant for file systems without `fallocate`. A second limit followed `statvfs` with a hysteresis, and a third counted inodes.
[Bugs 200](bugs/bug-200-quota-signs-without-space.md), 201, 256 and 284 all came from a guess that was wrong or stale. A probe also secured nothing, because it freed its bytes before the signature.

## Design

| Rule | Replaces |
|---|---|
| A write that finds no space frees its length and a tenth of the cache, and is repeated. That includes `state.redb` and the signing record | The observed limit, the probes that raised it, and the count of inodes |
| A write that would take the headroom evicts at most its own length. One that would take half of it counts as failed | The hysteresis, and the polling for blocks that XFS and btrfs free late |
| A producer holds one unnamed, preallocated file. A publish claims its bytes there before it signs, and gets them if its write fails | The probe before the signature, and its three cases without `fallocate` |
| That file grows to the size of the pinned bodies, less the evictable ones. If it cannot, they fill over half of their space | The probe for the warning |

The last rule ends bug 200. A probe had to write the whole difference each time, which took seconds. The reserve keeps its bytes, so it writes only the growth.
No estimate of a quota evicts or refuses anything now: it only sets the warning and readiness.

| Option | Verdict |
|---|---|
| No `statvfs` at all | Not built. It saves about 55 lines, but a volume below `disk_cache_mib` would be full every few blocks, also for a validator on it |
| A reserve of a fixed size | Not built. 256 MiB warn four blocks before a quota, where the probe warned at its half |
| A named reserve that survives a restart | Not built. The start needs those bytes for its copy of the store |
| The publish allocates its own file before it signs | Not built. Without `fallocate`, and on tmpfs, a whole write would precede each signature |

## Results

Volumes of 500 MiB, witnesses of 7 to 20 MiB, one run each. After 110 blocks, during which another file filled the volume, finality stalled.

| Volume | Warning at witness, before | After | Stored until the refusal, before | After |
|---|--:|--:|--:|--:|
| ext4 | 16 | 16 | 29 | 29 |
| XFS | 15 | 15 | 28 | 28 |
| btrfs | 16 | 15 | 29 | 28 |
| tmpfs | 19 | 19 | 34 | 34 |
| ext2, which has no `fallocate` | 16 | 16 | 30 | 30 |
| A btrfs quota, from an empty cache | 20 | 20 | 36 | 36 |
| The same, with `fallocate` disabled by seccomp | **none** | 20 | 36 | 36 |

Every refusal was unsigned, and every confirmed witness was readable after SIGKILL. While the other file filled ext4 or ext2, the old design dropped a cached witness
and took up to 540 ms for a publish; the new one dropped none and took up to 105 ms.

A publish of 60 MiB, in ms, in three alternating runs. The runs vary more than the steady figures differ.

| | Before | After |
|---|---|---|
| tmpfs, median of blocks 2 to 5 | 176, 186, 221 | 71, 89, 91 |
| tmpfs, steady | 54, 76, 71 | 54, 92, 76 |
| ext4, steady | 83, 86, 101 | 77, 98, 104 |

**Costs.** A producer's cache on a full volume is one witness smaller. During a stall the reserve occupies up to 16 GiB that `du` does not show, and with a cap above that,
a quota is reported 16 GiB before its end instead of at its half. Without `fallocate`, a stall at a quota doubles the time of a publish: 133 to 137 ms against 71 to 79, and 215 in one run under more load.

**Power losses.** `tests/power_loss.py` ran on three full volumes (ext4, XFS, ext4), which were shut down without a journal flush 167 times.
None of 7,253 checks of witnesses, 21,833 of commitments and 3,326 of signatures found a loss.

## Size

| Lines in `crates/body-store/src` | Before | After |
|---|--:|--:|
| Product | 2,229 | 2,191 |
| Tests | 448 | 238 |
| The longest file | 776 | 338 |

The expectation was 300 fewer lines of product. The probes took 300, but the reserve takes 100, and the rules that stay are not about quotas: rollbacks, archives, repair and readiness.
The tests of a mocked quota became 270 lines of tests with real relays and volumes.

## Wrong guesses

- **That a released claim goes to its own write.** With eight concurrent publishes, another write took the bytes, and three were signed but not stored. On a btrfs quota,
  a cached write took the bytes that a reservation had evicted for. An own write that has failed now excludes all others.
- **That one free MiB before the signature suffices for the signing record.** On a btrfs quota, 18 publishes in 213 stalls got an unsigned 507 from that record, with space to evict,
  probably because btrfs returns the tested MiB late. The observed limit had kept the old design away from that edge. The record's write now evicts too.
- **That a fixed step bounds the growth well.** With two witnesses for each update, the warning outlived a raised quota. An update now grows for 50 ms.

On a btrfs quota, the refusal in the last tenth of the space can still be followed by a success, because released blocks count until the next transaction: 9 times in 82 stalls,
each after at least 31 of about 34 witnesses. The old design refused for good after 31 to 33 (medians). ZFS, NFS and the quotas of ext4 and XFS are untested: the machine has none of them.
