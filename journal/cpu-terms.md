# A relay's CPU time, term by term

Times are CPU milliseconds per 60 MiB block at 1 Gbit/s and an MTU of 1,500, on **one machine** unless stated: eight cores of a busy virtual machine (Xeon with AVX-512).

## Problem

A receiver's target of 110 came from a prototype that needed 79. [Rounds](rounds.md), [fewer frames](transfer-units.md) and [I/O threads](io-threads.md) had not come near it,
and nobody had accounted for the difference. That prototype decrypts, hashes and forwards along fixed routes. It has no offers, requests, proofs, budgets, HTTP or disk.

## Method

The machine has no hardware counters, and the same binary took 116 to 175 as other guests and builds came and went. So profiles are `perf record -e cpu-clock -g`, and a change that is local to a
node was measured **within one run**: a wrapper given to `--relay-binary` starts each variant on every second to fourth relay. Variants that should not differ then differ by 1 to 2%.

## The terms

The mean of two alternating runs of eight nodes, before this entry's changes. The prototype has rounds of 4 ms and a socket to its validator. The 32 relays saturate the cores (one run).

| A receiver | Alone, in cache / from memory | Prototype | Relay | One of 32 relays |
|---|--:|--:|--:|--:|
| BLAKE3, with 0.7 for the Merkle paths | 13 / 16 | 16 | 19 | 15 |
| Decryption into a pool slot | 6 / 11 | 10 | 12 | 11 |
| Encryption | 6 / 10 | 8 | 9 | 10 |
| AES-GCM's work for each record | | 2 | 3 | 3 |
| The kernel's copy from peers | 2 / 6 | 9 | 7 | 8 |
| Its copy to peers, and zeroing those pages | | 6 | 7 | 8 |
| The same to the validator | | 11 | 12 | 13 |
| **Passes over every byte** | | **62** | **69** | **68** |
| TCP and softirqs for peers, with the emulated link | | 15 | 19 | 22 |
| The same and wake-ups for the validator | | 7 | 9 | 9 |
| Sleeps, `epoll`, `TCP_INFO` and other system calls | | 2 | 3 | 4 |
| The core | | | 17 | 18 |
| The driver and the transport | | 3 | 6 | 7 |
| HTTP and the API's waits | | 1 | 5 | 6 |
| Copies in user space, and `malloc` | | 1 | 4 | 5 |
| The body writer | | | 3 | 2 |
| Samples of the host's usage | | | 2 | 2 |
| Page faults | | 0 | 0 | 0 |
| **Sum** | | **90** | **137** | **143** |

With shared reads and early scatter, as for its 79, the prototype took 68. Fifty relays of about 21 peers each overloaded the cores, and had the same shares.

| A producer, without the read by its own validator | Prototype | Relay |
|---|--:|--:|
| The upload: the kernel's copy, and the copy into the pool | 11 | 15 |
| BLAKE3, in the relay on another core | 13 | 19 |
| Encryption | 13 | 16 |
| The kernel's copy to peers, and its pages | 7 | 8 |
| TCP, softirqs and wake-ups | 14 | 20 |
| User code | 4 | 27 |
| The disk, and the samples | | 6 |
| **Sum** | **62** | **111** |

That read adds 25.

- **The byte path has no spare pass.** A byte is copied in, decrypted into its slot, hashed while it is in L2, encrypted out of it, and copied out twice. The AVX-512 routines of both libraries run. One core
  moves about 10 GB/s to or from memory, so each pass over a cold buffer costs 4 to 6 more than in the roofline. **The roofline of 68 is not reachable: the prototype needs 90 on the same cores.**
- **Of the 47 between them, 28 are user code,** and they are flat. The request scheduler has 2.8, and nothing else above 1. Under callgrind, a simulated relay's core takes about 45 million instructions without LTO: 5 for the candidates of requests, and at most 2.2 for any other function.
- A receiver makes 1,200 writes, half of them without a chunk. A control frame in its own write costs about 18 µs on both sides together.

## Kept

| Change | Gain, within one run | Cost |
|---|---|---|
| **A streamed read waits an eighth of the download's remaining time,** from 4 to 40 ms, and not always 10 | API thread 24.7 to 21.2, and 31.6 to 26.9, measured with a constant 40 ms | A client sees the middle of a witness up to 30 ms later. The last chunk still ends the wait |
| **Fat LTO** | Event loop 121.8 to 117.6, 133.9 to 127.6, 121.0 to 116.1 | About two minutes for each release build, so CI keeps thin LTO |

## No gain

| Guess | Change | Result |
|---|---|---|
| The allocator | mimalloc | 106 to 105, and 115 to 117 |
| TLB misses | Huge pages for the heap; also for the code | 90.6 to 90.0; 102.6 to 99.7, with fewer wake-ups by chance |
| Instruction cache misses | `opt-level = "s"`, which also applies to the C libraries | 122 to 152 |
| | One codegen unit, with thin LTO | 0 to 5%, and less than fat LTO in each run |
| Decryption evicts the core's state | All reads of a round before its first event | 134.5 to 131.0, and 118.6 to 119.4 |
| Needless calls and copies | No `FIONREAD` while the inline budget is full, and one copy less of a split record | 1.2 in the profile, and nothing in the sum |
| Small writes to the validator | 1 MiB, not 256 KiB | 28.2 to 28.4, and 22.8 to 22.5 |
| Blocked sockets | Four times the `TCP_NOTSENT_LOWAT`; sleeping although a socket is full | 133.5 to 137.8; to 132.3 |
| Wake-ups by control frames | A short round after any read | 133.5 to 135.6 |
| Cold pool slots | Prefetching them, or decrypting in cache and copying with streaming stores | Decryption and hash alone: 20.6 to 20.6, and 21.0. On 16 hosts with AMD EPYC: 21.5 to 22.1, and 21.8 |
| Many records | Records of 64 KiB, which TLS does not allow | 1.3 to 2.7 for both directions, alone |
| 128-bit AES without AVX-512 | ring's 256-bit routine, which works only in place | With AVX-512 masked: 34 to 31 for both directions, alone. With it, aws-lc takes 21. No host without it was available |

**A chunk's last packet is late.** A frame of 66 KB leaves as 65,160 bytes and a rest of 900. TCP holds the rest until the first part has left the queue, which a capture showed to take up to a round.
The receiver then reads and acknowledges twice. `MSG_EOR` ends the autocorking, but TCP Small Queues still hold it. Two equal parts, or the small part first, changed neither the packet count nor the last read
(630 and 619 ms, against 634 to 655). The event loop's time relative to its cryptography was 2.89 to 3.00, against 2.97.

## Rounds

They are the one setting with a large effect, and they trade against latency. The real processes of this table were built without LTO, which overstates the gains. Latency is simulated: 70 nodes in six regions, 32 paired blocks. The busy hosts have tunnels and steal time.

| Change | Real event loop | Median read: calm, busy hosts | Last read |
|---|---|--:|--:|
| Long rounds of 8 ms | 144 to 130, and 14% fewer packets (with a divisor of 8) | +4, +17 | +1 ± 2, +17 ± 7 |
| Of 6 ms, and 8 while frames wait for a core | | +1, +7 | −2 ± 3, +25 ± 11 |
| Of 8 ms only while frames wait for a core | | −1, +2 | −3 ± 2, +6 ± 5 |
| Only what those three include: the pacer runs a round ahead, and origins have long rounds | | −1, −1 | −3 ± 2, +10 ± 7 |
| Long rounds at an origin, with at most one chunk for each recipient | The producer's, relative to a receiver's: 0.70 to 0.56. Wake-ups 580 to 330 | 0, and −2 with busy producers | +2 ± 2, and −5 ± 3 |

**Only the last row was kept.** It replaces the rule that origins have no long rounds: their cause was one connection that gets more chunks than its socket takes, and an origin with fewer than four
recipients at 1 Gbit/s still has none. The other rows cost healthy nodes more time than they save.

## Throughput and idle time

- **One connection carries 1.2 to 1.9 GB/s.** In a trace, its write jobs of 1 MiB followed each other without a gap, and took 0.5 to 0.9 ms each. So the limit is that one thread encrypts and sends, not credit or rounds.
  A second stage was not built: it would serve only one connection above 10 Gbit/s.
- A late event loop exceeds its inline budget of 2 MiB even at 1 Gbit/s. With 50 relays on eight cores, the I/O threads had a tenth of the work.
- Outside a download, the event loop of a relay with about 20 peers uses 4 ms per second. [Heartbeats](transfer-units.md#an-idle-relay) were not changed.

## Whole runs

Three alternating runs of each build, while other load varied. Idle, 0.4.0 took 30 ms per second and the first series 25.

| Series | Build | Receiver | Producer | Last read |
|---|---|---|---|---|
| 1 | 0.4.0 | 144, 162, 161 | 130, 130, 138 | 597, 598, 609 |
| 1 | Before this entry | 134, 166, 146 | 122, 154, 136 | 601, 611, 590 |
| 1 | The streamed read and fat LTO (`e933cb75`) | 130, 149, 129 | 120, 142, 122 | 601, 598, 592 |
| 2 | 0.4.0 | 153, 140, 127 | 136, 116, 110 | 613, 595, 610 |
| 2 | Also an origin's rounds, and new rules for busy hosts (`a73e68e5` and later) | 140, 150, 135 | 128, 132, 124 | 624, 628, 603 |

A receiver took 0.80 to 0.92 times 0.4.0's time in the first series, and 0.92 to 1.07 in the second, where the producer shows no gain either. **No control separates the machine's noise from a cost of
the later commits.** The CPU targets are missed in both.

### The control: no regression

The commit before `d4276072` (`e933cb75`) against main with the change below (`adb95fb4`, landed as `34c2157e`), alternating on a machine with 32 AMD EPYC virtual cores that ran nothing else.
Its host was busy, so every time varied by 20%. The validator's work is the same in both builds, and a receiver's time divided by it removes most of that variation.

| Build | Receiver | Divided by the validator's time | Producer |
|---|---|--:|---|
| `e933cb75` | 244, 209, 225, 226, 222, 202 | 3.18 to 3.44, mean 3.34 | 228, 192, 210, 212, 200, 192 |
| Main | 231, 229, 197, 207, 243, 223 | 3.16 to 3.33, mean 3.28 | 210, 200, 166, 182, 210, 202 |

So the second series above was noise. On a calmer host, `71514a9d` took 154, 157 and 159 for a receiver, and 0.4.0 took 179, 167 and 200: a ratio of 0.87. The producers took 130, 140 and 134 against 144, 136 and 166.

## A second search in the daemon

The profiles of 60 MiB, of 5 MiB among 500 relays, and of an idle relay were flat again. The largest term in the daemon is the kernel's copy to the validator, 23 with its thread, which only
[shared buffers](hand-over.md#shared-buffers) avoid. All copies in user space are 2% of the event loop, and all allocation 2 to 3%. The lock does not appear.

Each change was compared within one run of 200 relays with 5 MiB, without LTO, in two groups of 50 relays for each variant.

| Change | ms per block of 2 s | Outcome |
|---|---|---|
| The samples of the host's usage keep their files open, and parse one line of `/proc/stat` instead of one for each core | That thread: 1.98 and 2.00 to 1.16 and 1.18, of 28 | **Kept.** The rest is the wake-ups, and the kernel's formatting of the whole file |
| No `FIONREAD` while the inline budget covers a whole read, tried a second time | Event loop: 21.2 and 20.8 to 21.0 and 20.9 | Not kept |

An idle relay with 400 peers spends 24% of its event loop in `sendto`, which on loopback includes the peer's receive path, 16% in waits and wake-ups, and 23% in the core. Only fewer heartbeats would change that.
The EPYC cores have VAES without AVX-512, so ring's 256-bit routine would run there. It was not measured on them: it needs a second library and a copy in each direction.

## The figures of 0.5.0

`b3dd4adc` on 32 AMD EPYC virtual cores without other load, three alternating runs against each older commit. Each relay has its commit's release profile, and the test programs have no LTO.
[Performance](../docs/performance.md#one-machine) has the medians and ranges. The runs of `measure_data_plane.py`, in order:

| Build | Receiver | Producer | Last read, uncapped | MiB/s | Goodput, % | Idle |
|---|---|---|---|---|---|---|
| `d59cfd4` | 179, 217, 188 | 140, 176, 156 | 207, 230, 214 | 508, 409, 482 | 58, 115, 85 | 37, 38, 39 |
| `b3dd4adc` | 171, 193, 166 | 152, 168, 152 | 199, 215, 205 | 1,157, 1,232, 1,187 | 106, 93, 98 | 33, 36, 33 |

The main job is `benchmarks/one-machine.toml`. Each block's last read, in ms:

| Storage | Build | Blocks 0 to 9 |
|---|---|---|
| Disk | `d59cfd4` | 637 620 712 744 650 1002 707 834 1220 1149; 682 656 692 727 693 934 965 859 3494 1136; 680 659 702 698 669 889 850 826 4288 996 |
| | `b3dd4adc` | 659 670 739 755 701 1077 941 1263 2189 2269; 634 637 708 710 657 980 945 949 1839 1544; 646 649 705 745 673 1002 935 976 1306 2002 |
| Disk | `140d608` | 1364 1731 1876 1423 1633 1399 1565 10944 3612 3342; 853 846 755 670 949 1110 inf inf 871 14581; 733 695 926 665 921 966 inf 14797 869 1511 |
| | `b3dd4adc` | 713 814 736 741 687 971 864 935 1708 2016; 886 690 730 771 899 746 650 803 1540 1159; 642 636 713 760 650 969 921 929 1046 1352 |
| tmpfs | `140d608` | 1317 1010 933 1325 1639 1171 1238 1451 1402 1443; 759 881 800 686 1072 842 707 1131 972 878; 677 696 738 693 1033 832 730 924 815 882 |
| | `b3dd4adc` | 814 705 706 738 688 751 631 773 653 819; 649 651 735 760 680 692 643 749 648 650; 655 640 705 725 662 691 634 721 622 637 |

The series on the disk came first, and the tmpfs was added to find the cause of its late blocks. It is the disk, which all 30 relays share: a producer's commitment was on it after up to 1,263 ms, and in the tmpfs after at most 43.
Why `b3dd4adc` waits longer for that disk than `d59cfd4` in block 9 was not traced, and `d59cfd4` did not run in the tmpfs. The host withheld 323 core-seconds from the first run of `140d608`, and 2 to 114 from the others of that series.

## What is left

| Option | Estimate | Why not |
|---|--:|---|
| Chunks outside TLS, authenticated by their proofs | 14, and up to 40 without AVX-512 | Witnesses would be readable on the path, and a peer's wrong bytes could not be told from altered ones |
| `vmsplice` to the validator, from pages that are never reused | 6 | [Page faults](hand-over.md#http-was-already-near-the-socket) of up to 196 |
| Half as many control frames | 9 | They are how a node finds a holder |
| Profile-guided optimization | not measured | `cargo install` cannot apply it |
