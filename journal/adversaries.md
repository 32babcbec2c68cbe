# Staying on time beside adversaries

**Problem.** The first core was correct under attack but late. With 20% of 1,000 nodes withholding, a 1 KiB witness took
3.6 s and 60 MiB took 1.8 s. With 20% of 400 flooding requests, the third block took 8.5 s.

All times are simulated, in ms to the last node, one figure per block: `diagnose scenarios/hard/NAME.toml --blocks N`.
The adversaries start in the second block, or in the first for small witnesses. "400 nodes" scales each region by 0.4.
Most figures are one seed, blocks vary by about 200 ms, and other changes to the core landed between the rows.

## Defects found by reading and by tests in virtual time

| Defect | Effect | Fix |
|---|---|---|
| Each retry for a bogus block asked its producer again | budgets ran out, and valid block 22 was late | later attempts skip a corrupt server |
| Offers became news again after each `Decline` | 16 MiB read within 10 s | a budget for offers and requests |
| `is_live` is not signed, and the first value won | a peer could keep the current block in the background | a later true value promotes it |
| Withholders confirmed each other's duties | 1 MiB stayed at the producer past the deadline | a first offer must be empty; stalled nodes dial the producer |
| Peers pushed live blocks to a restarted node that had them on disk | 5 MiB of useless bytes withdrew its subscription | pushes wait for the first offer |
| Live bodies could not be evicted for a fetch | a small cache never fetched a missed witness | stored and superseded bodies give way |

The last two looked like one. A test of the eviction rule failed after that fix, and I first took the test to be at fault.

## Speed, 400 nodes

| Change | Scenario | Before | After |
|---|---|---|---|
| Export unless most links offer the chunk; distrust old offers of a member that has sent nothing | withhold, 1 KiB to 5 MiB | 3666 1406 1416 | 373 1021 1036 |
| | withhold | 1639 2107 1395 | 1696 1309 1451 |
| A request to an unproven peer does not block better servers | withhold | 1167 1275 1126 | 1233 856 906 |
| Request flooders get no duties and a tenth of the uplink | flood requests | 1437 8500 | 1244 1194 |
| They get nothing during a live download | flood requests | 1244 1194 | 1216 1091 |
| They get no pushes | flood requests | 1216 1091 | 1123 952 920 963 |
| Demoted peers may confirm a duty; the producer retries unless more peers hold a chunk than got it | corrupt chunks | 1066 1351 1286 1370 | 1235 1072 1245 1115 |
| Duty checks allow for the cell's backlog | trickle | 1165 1303 1189 2234 | 1292 1194 1137 1374 |

Two changes showed nothing at 400 nodes and helped at 1,000, where some cell always has far more than its share of
tricklers. From 1748 1456 1638 1376: counting no claimed load as below the median gave 1490 1456 1479 1321, and pushing
last to members that leave requests unanswered gave 1372 1439 1387 1371.

## What failed

- **Longer demotions**, the obvious cure for persistent offenders. At 5 s instead of 1 s, corrupt chunks went from
  1028 1459 1404 to 1252 2058 1471. A trace showed that most failed duty checks were of honest peers, whose cell was
  200 ms behind. Each removed an observer and so caused more, until the producer's relay had demoted its own cell.
  Only an offense now demotes for long.
- **Longer demotions for unanswered requests only**, which were right 19 times in 20: 1236 1795 1780 1852 for trickle,
  against 1236 1359 2003 1998. No gain beyond the noise.
- **Retries before new chunks at the producer:** 1047 1119 1455 1546 for corrupt chunks, against 1105 1171 1241 1313.

## Result, 1,000 nodes, at e361fce

| Scenario | The file's seed | Seed 1 |
|---|---|---|
| no faults | 783 797 793 802 804 | |
| withhold | 1312 1258 1158 1079 | 1280 1169 1207 1133 |
| corrupt chunks | 1170 1308 1294 1275 | 1127 1402 1200 1182 |
| trickle | 1416 1475 1413 1360 | 1380 1299 1474 1271 |
| flood invalid | 968 795 820 864 | |

## Open

- Trickle is within 25 ms of the deadline. Honest members carry a whole cell's downloads on 80% of its uplinks or less.
- The check for an empty first offer catches only a careless withholder. With all of the producer's peers (half of 100
  nodes) withholding, a witness of one chunk had reached 42 of 50 honest nodes after 2.5 s.

Floods are continued in [floods.md](floods.md), and a duty given to every member in [blame.md](blame.md).
