# Bug 615: a probe failed to confirm a policer's rate

**Found by** a language model that measured the fix of [bug 410](bug-410-policed-rate-outlasts-loss.md) on real processes.

**Symptom.** Behind a policer at 500 Mbit/s and 100 ms, later blocks were slower than with 0.5.0, with five times the retransmissions.

**Cause.** A trace showed four:

- The probe's loss was evaluated after 1.5 to 1.7 times its bytes. Two of four connections were then below 8%, and the rate was discarded in mid-block.
- Its retransmissions came on top of the kept rate, and were dropped again.
- Their recovery blocked the sockets, which ended the upload. The rest of the block began with another probe, up to three in one block.
- The kept rate was that of the fourth lossy period, in the middle of TCP's recovery: 49 MB/s, where the policer passed 62.

**Fix.** Shared loss confirms the rate from the middle of the probe on. The upload then runs at half the rate for as many bytes as were retransmitted, up to the probe's excess.
No probe follows within half a deadline of a confirmation. The kept rate is the highest of the lossy periods.

One busy machine, ten blocks of 60 MiB, three alternating runs, in s:

| | Mean of blocks 2 to 10 | Worst of them | Retransmitted segments |
|---|---|--:|--:|
| 0.5.0 | 1.33, 1.38, 1.32 | 1.47 | 1,900 to 2,400 |
| Before | 1.38, 1.76, 1.40 | 2.67 | 10,200 to 19,800 |
| Now | 1.45, 1.42, 1.37 | 1.62 | 6,600 to 7,700 |

Simulated, the room for retransmissions alone gains 14 ms at 100 ms, and loses 5 ms at 20 ms and 13 ms at 227 ms (eight seeds).

**Failed attempts.** Without the room for retransmissions, the mean was 1.44 and 1.47; with a probe of half the length, 1.40 and 1.46. Unlimited room gave 1.37 twice, but cost 375 ms at 20 ms in the simulator.
Four times the room, with either kept rate, was within the noise.

**Cost.** A block still takes about 70 ms longer than with 0.5.0, because each probe loses about 3 MB. Only rarer probes would remove that, and then a rate outlasts its evidence again.
The first block, before any rate is known, is unchanged.

**Tests.** `loss_of_a_probe_confirms_the_rate_although_later_bytes_dilute_it` and `upload_that_resumes_after_a_stall_repeats_no_probe` in `crates/link/tests/rates.rs`.
