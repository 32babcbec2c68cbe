# When a header shows the tip

**Problem.** A node limits what a signer may store far above its latest header, because its own header recovers any block that it needs.
A gateway or a sentry also relays for nodes whose headers are ahead of its own, and so starved them ([bug 472](bugs/bug-472-lagging-header-taken-for-tip.md)).
In a rule test, 2,058 of 2,200 live blocks passed such a node, and none of the blocks of an outage.

Only the last option was built. The others were rejected from the code.

| Option | Result |
|---|---|
| No limit at sentries and gateways | One signer fills their stores in 2.3 hours (131,072 at 16 a second), although their headers are current. A lagging node in a line of configured peers still starves the others |
| A peer's lookup lifts the limit | Each such block is at least 200 ms late, roster nodes get 7 lookups a second in total, and the signer can send the lookup itself |
| Admit one block a second beyond the limit | It recovers no outage, and still fills the store, in 36 hours |
| **Apply the limits only while headers and announcements arrive together** | All 2,200 blocks pass. A node at the tip still stores 2,048 of a signer's 3,600 future blocks |

The last was the rule of the first limit ([review.md](review.md)): "a node whose validator lags sees no such blocks, so it keeps relaying".
The test of the later store posted headers whose blocks were never announced. That is what a lagging validator does, so the test
asserted the bug. It now announces those blocks, and expects the same bound.

**What remains.** A hostile producer can announce the blocks of its own turn far ahead. From 10 s into that turn until its end, only its rate limit applies.
A full store then removes the entries of the signer with the most, as at a node without a validator.
