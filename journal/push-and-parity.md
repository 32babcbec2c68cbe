# How far to push, and parity against repetition

The origin scatters each chunk to one peer, which pushes it once. Two choices remain: how many nodes that push
reaches, and whether the origin covers a loss with repeats or with parity.

**Decision: a few peers in each region, and repetition.** No variant wins in every family. Wider pushes lose without
faults and multiply the traffic between regions. Ideal parity shortens the worst block under attack by 55 to 310 ms,
gains nothing without faults, and does not shorten the worst block under failures. It would need a second signed
root, a codec and blame for inconsistent encoding. Repetition met the deadline in every block below. If the target of
1,200 ms under attack must hold for every block, parity is the most promising next step.

## What was built

Everything ran on the real core **in the simulator only**, with at most 300 nodes. No variant ran on hosts, and none
with the model's tunnel or a single core.

| Variant | Commit | Reverted by |
|---|---|---|
| Parity | `68677d6` | `67962e9` |
| Push to all neighbors | `5b93d03` | `92a5f0b` |
| Push to every node: all nodes are neighbors, and all are in the origin's sample | `81c3bcf` | `7da7207` |

The figures come from the same changes applied to `c1481fd`, so those commits give slightly different ones. There,
`T_NAME` environment variables override the parameters.

**Parity is symbolic.** After its first pass the origin scatters up to 50% of further chunks, until most of its peers
are complete. Any `chunk_count` distinct chunks end a download, and a node requests at most 16 more than it needs.
With "lost first" (`T_PLOST=1`), a chunk that has not spread at all is repeated before any parity. Encoding and
decoding cost nothing, and a complete node can serve every parity chunk. **Add up to 17 to 39 ms of decoding to the
latency and CPU of each parity row**, which is ISA-L's time for 20% of a witness. There is no codec, no commitment to
the parity, no check of decoded bytes and no blame. The daemon cannot use that commit.

## Results

`witness-testnet corpus --family reference,failures,attacks --seed 0 --count 6 --max-nodes 120`, with 18, 27 and 24
blocks. Latencies are median / worst in ms. The other columns list the three families in order. CPU is per node and
block, and the download includes parity.

| Push | Loss covered by | `reference` | `failures` | `attacks` | CPU ms | Download | Copies between regions |
|---|---|---|---|---|---|---|---|
| **A few per region** | **Repeats** | 802 / 824 | 845 / 1,005 | 1,006 / 1,264 | 212, 219, 223 | 1.03, 1.10, 1.05 | 14, 16, 24 |
| A few per region | Parity | 812 / 836 | 850 / 999 | 964 / 1,209 | 215, 219, 223 | 1.06, 1.13, 1.09 | 17, 18, 24 |
| A few per region | Parity, lost first | 812 / 836 | 848 / 1,016 | 967 / 1,209 | 215, 219, 222 | 1.06, 1.13, 1.10 | 17, 18, 24 |
| One per region | Repeats | 825 / 880 | 867 / 1,193 | 1,034 / 1,265 | 215, 222, 226 | 1.03, 1.09, 1.05 | 11, 14, 25 |
| One per region | Parity | 802 / 826 | 826 / 1,225 | 960 / 1,198 | 215, 221, 226 | 1.05, 1.11, 1.08 | 12, 15, 24 |
| All neighbors | Repeats | 986 / 1,029 | 904 / 1,106 | 993 / 1,295 | 211, 221, 225 | 1.08, 1.16, 1.14 | 41, 34, 37 |
| All neighbors | Parity | 935 / 976 | 894 / 1,063 | 954 / 1,204 | 216, 222, 227 | 1.15, 1.21, 1.17 | 50, 39, 40 |
| Every node | Repeats | 1,069 / 1,194 | 1,002 / **1,727** | 1,113 / 1,366 | 295, 314, 329 | 1.23, 1.32, 1.30 | 112, 101, 96 |
| Every node, late pull | Parity | 853 / 896 | 866 / 1,490 | 900 / 1,066 | 226, 239, 258 | 1.36, 1.43, 1.46 | 126, 112, 103 |

"One per region" is `T_PUSHMIN=1 T_PUSHLOAD=0`. "Late pull" is `T_OFFER=3 T_WAIT=10 T_WAITRTT=10`: rarer offers, and a
longer wait before a distant request. Only the push to every node with repeats missed the deadline, in three blocks.

The same with `--seed 20 --max-nodes 300`, with 18, 29 and 24 blocks:

| Push | Loss covered by | `reference` | `failures` | `attacks` | CPU ms | Download | Copies between regions |
|---|---|---|---|---|---|---|---|
| **A few per region** | **Repeats** | 805 / 835 | 959 / 1,191 | 1,037 / 1,434 | 220, 239, 244 | 1.02, 1.10, 1.06 | 18, 22, 40 |
| A few per region | Parity, lost first | 810 / 847 | 906 / 1,335 | 986 / 1,120 | 221, 240, 235 | 1.06, 1.14, 1.08 | 21, 26, 41 |
| One per region | Parity, lost first | 794 / 828 | 899 / 1,175 | 994 / 1,129 | 221, 240, 234 | 1.05, 1.13, 1.07 | 16, 25, 44 |
| All neighbors | Repeats | 862 / 1,004 | 1,005 / 1,268 | 1,081 / 1,363 | 218, 239, 243 | 1.06, 1.13, 1.17 | 38, 38, 54 |

On 16 further `attacks` cases (`--seed 40 --max-nodes 120`), repeats took 981 / 1,394 and parity with lost first
961 / 1,131. Over all three sets, 7 of 112 blocks of `attacks` exceeded their target with repeats, and 1 with that
parity, before decoding.

## What the numbers show

- Parity helps most against withholders. With up to 300 nodes, the three blocks of 1,327 to 1,434 ms all had them, and
  took 1,071 to 1,120 ms with parity.
- Parity suits a narrower push. One peer per region with parity is the best row at 300 nodes, but decoding would take
  its lead on `reference`, and at 120 nodes its worst block under failures is 220 ms later.
- The push to every node with parity has the best tail under attack, as in the earlier prototype. It needs four to
  nine times the traffic between regions at only 120 nodes, about one copy per node, and nearly missed the deadline
  under failures.

## Limits and mistakes

- The sets are small. A worst block moves by 100 ms after a minor change, so smaller differences in it mean little.
- The core was tuned for the first row. The variants got one to four settings each. The push to every node kept
  chunks of 64 KiB and offers to all neighbors, where the prototype had 16 KiB shards and no offers.
- The first parity runs showed a download of 0.96 to 0.99, because the byte counters skipped indexes beyond the
  witness. The tables come from runs after that fix.
- In those first runs (two cases per family), 15% of parity was as good as 50%, and requesting 64 surplus chunks
  gained nothing over 16.
