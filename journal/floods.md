# Delivery beside flooders

## Problem

A fifth of the nodes flooding should slow delivery by at most 20%. Requests cost up to 25%, forgeries 44%
and replays 51%. The first guess was that a paused flooder acts as a withholder that still gets duties.
That was the smallest of four causes.

Figures are simulated, in ms to the last node for each block of 60 MiB, unless they say otherwise. The
options were measured on the reference network scaled to 200 nodes, with the flood starting in the first
block and a rotation after the third. They are one seed each, and a block varies by about 50 ms.

| At the start | Blocks |
|---|---|
| No flooder | 734 741 732 800 803 815 |
| 20% paused, for comparison | 968 750 739 862 831 870 |
| `flood_invalid` | 911 734 733 802 807 882 |
| `flood_requests` | 845 808 812 896 977 929 |
| `forge_announcements` | 758 1011 1096 1124 1119 1170 |
| `replay_announcements` | 1185 1203 964 950 954 982 |

The banned and the paused show that a node which is absent altogether costs almost nothing after the first block.

## Causes

1. **A demoted peer still got its pushes.** A forger got no duties, so 80% of the uplinks carried all downloads.
2. **A replaying peer counted as healthy** until it had sent 6 MiB, and got duties for an uplink that its flood filled.
3. **The bursts fill the downlink.** A fifth of the uplinks is a quarter of each honest downlink, for as long as
   the receiver accepts bytes: 6 MiB of budget, and then a receive buffer that Linux fills to 8 MiB.
4. **Flooders were served** as soon as a node's own download ended, while other nodes still waited for it.

## Options

Each row is on top of the kept rows above it, unless it names its own baseline.

| Change | Flood | Before | After | Kept |
|---|---|---|---|---|
| An offense or an unrequested sync reply makes a flooder, which gets no pushes or duties | forgeries | 758 1011 1096 1124 1119 1170 | 777 851 821 958 873 973 | yes |
| | replays | 1185 1203 964 950 954 982 | 869 904 900 1086 909 953 | |
| Unsubscribe from flooders | forgeries | 777 851 821 958 873 973 | 828 1159 908 1034 786 961 | no: members that have not yet seen an offense still give it duties, which it then cannot perform |
| Ignore duties from flooders | forgeries | 777 851 877 962 906 964 | 1036 1057 1065 916 829 946 | no: a forger exports honestly |
| Pause any flooder after 240 KiB | replays | 905 876 879 1067 935 966 | 894 816 749 803 818 854 | no: one pause of an honest peer would grow to 144 s |
| A flood frame costs 16 times its length instead | replays | 869 904 900 1086 909 953 | 889 848 764 831 819 965 | yes |
| Mark by the rate of control frames, with sync replies not recognized | replays | 1185 1203 884 865 836 968 | 1183 896 909 922 940 977 | yes, for floods of frames that relays also send |
| Serve flooders 500 ms after the last chunk | requests | 841 794 759 827 817 971 | 841 795 788 813 801 823 | yes |
| Never serve them while a block is live | requests | the same | 841 796 805 809 837 907 | no: no better, and it starves them |
| An invalid chunk also makes a flooder | corrupt chunks | 1005 1022 1197 1179 1162 1176 | 976 1034 1161 991 1090 1566 | no |
| An offense costs 4 times its length; first block, two seeds | invalid | 907, 977 | 848, 868 | |
| 8 times | invalid | 907, 977 | 805, 801 | yes |
| A receive buffer of 1 MiB on every short path | replays | 898 815 | 899 747 | no: the flood moves to the long paths |
| A paused peer is silent at once; first block, 1,000 nodes, two seeds | replays | 1064, 1012 | 1017, 1015 | yes, although the gain is within the noise |
| A paused connection's receive buffer shrinks to 128 KiB; the same | replays | 1017, 1015 | 914, 886 | yes |

The last row was nearly dropped. At 200 nodes it gained 80 ms in the second block and nothing in the first,
and two blocks were a round trip to Tokyo later. In the trace of one, the last chunks came late over a long
link; at 1,000 nodes the gain was clear. On Linux 7.3, a paused socket held 8.2 MB without the change and
0.32 MB with it, and the same as before once its size was restored.

Forgeries also gained from the rule that takes turns away from inactive members, which was built at the same
time: from 776 824 869 1046 841 915 to 773 826 766 837 808 829.

## Result

`diagnose scenarios/hard/flood-KIND.toml --blocks 6` with seeds 1 to 3, 1,000 nodes, at 251dca5 with the
simulator change of 2b6c657. The flood starts in the second block. The figures are the worst block of each seed.

| Flood | Seed 1 | Seed 2 | Seed 3 | Against the same seed's worst without a flood |
|---|---|---|---|---|
| none | 827 | 804 | 830 | |
| invalid | 950 | 933 | 942 | +13 to +16% |
| requests | 893 | 951 | 894 | +8 to +18% |
| replays | 902 | 895 | 987 | +9 to +19% |
| forgeries | 899 | 975 | 941 | +9 to **+21%** |

Against the same block without a flood, 2 of the 60 flooded blocks exceed 20%: +24% for replays and +25% for
forgeries. The median of a seed's flooded blocks changes by -2 to +11%.

Real processes on one busy machine (32 cores, load 15 to 34): `netns`, 20 nodes at 100 Mbit/s, 12 blocks of
6 MiB, four flooders from the fifth block on, four seeds.

| Flood | The block in which it starts | The seven later blocks |
|---|---|---|
| none | 806 759 963 752 | 697 to 816 |
| invalid, reconnecting | 877 956 938 908 | 698 to 815 |
| requests | 1071 862 981 916 | 670 to 806 |
| replays | 910 881 919 1027 | 683 to 773 |
| forgeries | 825 813 799 809 | 693 to 748 |

A first attempt at 200 Mbit/s was inconclusive: blocks before the flood varied from 680 to 1,420 ms with the machine's load.

## Open

- The block in which a flood starts costs 13 to 41% at 100 Mbit/s, against a typical 760 ms. About 0.6 MiB
  from each flooder passes before it is stopped, whatever the link rate.
- A forger is recognized by each peer separately, over two or three blocks. Until then the others serve it,
  and the busiest node uploads up to 1.7 copies. A forgery by an unscheduled key is never recognized.
- A flood of frames that relays also send keeps its burst of 6 MiB. Its first block took 1,183 ms above.
- Flooders that are a whole cell are a failed cell: `scenarios/independent/wide-area/mixed-floods.toml` takes 1,370 ms.
- With autotuned socket buffers the receive buffer is not reduced.

## The download ratio of the long run

The 30-minute run downloaded 1.40 copies, and duplicates were suspected. The simulator gave 1.48 with almost
none: from the seventh minute on, nodes completed up to 1.6 bodies per block. A flooder that every peer has
cut off is stalled on every block, and a stalled offer makes its receiver fetch an evicted body on the
sender's behalf. Each such fetch stores an old body and evicts another, which the flooder then asks for too.

| First 11 minutes, simulated | Download ratio |
|---|---|
| Fetch for any stalled peer | 1.408 |
| Not for flooders (kept) | 1.049 |
| Only for peers outside the plan | 1.044, but a body that only a distant node still stores is then unreachable |

With real processes the whole run then downloaded 1.065 copies at 3f1be0a, and 1.066 at 64611e5.
A peer that sends stalled offers without
flooding can still cause such fetches, up to the 90 MiB/s of their budget, between live blocks.

## A producer's surplus commitments

One bad block must not cut a producer off from its next. The figures are the blocks of 60 MiB after one with
`flood_commitments`, simulated with 200 nodes, one seed unless two are given.

| Cause | Before | After |
|---|---|---|
| The adversary sent its 10,000 to every peer, also to later ones. At 20,000 frames a second and 25 µs each it was still flooding 20 s later, at half of its CPU, while the checker counted it as honest. The flood now ends at its next block | 1576 1216 1251 | 872 833 802 |
| The same at the 500,000 a second of real processes, with sending made free, so that the whole count arrives | 2549 1470 978 | 1130 908 911 |
| The surplus bodies evicted each other without backoff; count 300, two seeds | 1313 1124 956 1002; 1150 1084 1120 1014 | 963 825 819 824; 1066 1003 1059 1019 |
| They were retried although a header named another block | the row above | 963 929 793 781; 1124 881 881 884 |

The first guess was the subscription, which was withdrawn at half of the useless budget: 17,000 commitments. That was
true in the rule tests, where the producer then waited 400 ms to serve requests, but no simulated flood had got that far.
Surplus commitments now count half for it. Letting all useless frames count half cost a replay flood's first block 19 to 161 ms
in three seeds, and was reverted.

Beyond about 30,000 the reads paused. With six real processes, 8 MiB blocks and 28,000 commitments the next
block took 50 ms, and with 50,000 it took 13.3 s.

| Option | Outcome |
|---|---|
| Read on to the next block | It is behind the surplus in one TLS stream, and P5 forbids reading more than 82,000 in a minute |
| Spend the rest of the 16 MiB on surplus | It moves the threshold to 60,000, for one more budget. Surplus is not verified, so any peer could spend it |
| Close the connection, which discards the backlog | Not for useless traffic in general, because an honest peer can cause it. And a new connection would get the rest of the flood |
| The sender reconnects | It works, but a relay does not do it by itself, because it signs at most four blocks for a height and never gets there |
| Make the surplus an offense | The ban would outlast the block, and mark the producer as a flooder for 30 s |
| After 1,024 in a row for one full height, which no relay sends, pause at 92% of the budget and close when the next block is due (kept) | With 50,000 the next block took 1,037 ms and the one after it 564, because the new connection got no subscription |
| And a new connection is subscribed unless it is beyond the threshold of withdrawal (kept) | 96 and 81 ms; 120 and 68 with 100,000; 122 and 60 with a million |

## The end of a pause

Charging 22 bytes more for each frame made the second block of a request flood take 832 to 917 ms instead of 746 to 764
(200 nodes, six seeds). It had only moved the end of the first pause into that block. There the simulator reopened the whole
receive window, which the daemon does only once the socket is empty. With that corrected, the block takes 755.

## A flooder's second requests

`assert_no_delay` requires that a flooder gets at most one copy in replies. When offers ceased to be paced, a forger got 3 chunks more, and later 13, and the test was given an allowance of 16.

The forger downloads like an honest node, and is served only by an idle uplink. Its requests waited 70 to 80 ms at the three busiest neighbors. Near the end it asked others too, just as those uplinks became idle.
The first guess was that no server can prevent this, because none knows of the other's request. But a server can reject a request that it is not about to answer.

| Requests of a roster neighbor in bad standing are rejected after | Duplicate chunks in 15 rosters of 6 to 20 nodes (rule tests, 20 MiB) | Rosters without any |
|---|--:|--:|
| never | 166 | 4 |
| a quarter of `queue_us` | 66 | 3 |
| half of it | 39 | 6 |
| `queue_us` | 16 | 7 |
| twice that (kept) | 8 | 13 |

An earlier reject makes the requester distrust the server, and then ask two peers at once. The honest nodes' times did not change beyond their variation. The allowance is gone.
Not tried: serving such a peer only after the node's own download. It would nearly double the time of an honest peer that is in bad standing for a few seconds.

## Useful, granted or charged

Every function that returns `FrameClass::Useful` was checked for its bound.

| Free frames | Bound | Outcome |
|---|---|---|
| New chunks and commitments | Verified; the signers' quotas | Useful |
| New offers, requests and rejects | None: a peer could make them new again | A grant for each witness ([bug 49](bugs/bug-049-traffic-beyond-the-cap.md#repeated-requests-and-rejects-fixed)) |
| Forecasts of a withheld witness | 0.7% of each | Charged ([bug 48](bugs/bug-048-invalid-and-false-forecasts.md)) |
| Padding | 14 MiB | Stays a grant: no charge spares an honest peer ([bug 49](bugs/bug-049-traffic-beyond-the-cap.md#padding-open)) |
| Full pages of catch-up | 524,288 signatures | Stays a grant. A charge would pause an honest holder, which P1 needs |

With 1,000 unfinalized blocks, a peer that reconnected every 60 to 200 ms for a minute, or that never became ready, was asked for its 952 commitments once: its votes outlive the connection.
So the replay of [bug 259](bugs/bug-259-known-commitments-cut-off-holder.md) costs about 185 bytes for each unfinalized block and start.
