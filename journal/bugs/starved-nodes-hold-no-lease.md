# Nodes hold no lease while they are starved of CPU

Status: open.

Found by [a test of the core](../runs/testing-core.md#the-node-that-was-not-ready-for-six-minutes), on real processes.

**How it showed.** Ten nodes and five edges had two cores. One node was not ready for six minutes, and in a repeat none was, so reads went through the log. Some nodes warned wrongly that UDP was blocked. No answer was wrong.

**Cause.** A grant has 180 ms to spare when it arrives. If its holder or its grantors freeze for longer, it lapses, and a holder whose receipts are late is not renewed (R10).
[All serve again within 3 s](probation-outlasts-a-shared-starvation.md) of the starvation's end.

**What was tried.** Longer leases, in the simulator. Ten nodes each ran for a quarter of the time. The table has the share of nodes that served, in two trials, and what one pause of the leader costs on idle cores.

| a grant's margin | freezes of up to 250 ms | up to 500 ms | a pause on `kestrel` | on `far` |
|---|---|---|---|---|
| 180 ms, as it is | 43%, 43% | 7%, 9% | 545 ms | 842 ms |
| 480 | 71%, 85% | 49%, 51% | 841 | 1,202 |
| 700 | 67%, 70% | 66%, 70% | 1,104 | 1,465 |
| 1,000 | 74%, 81% | 40%, 54% | 1,465 | 1,826 |

None keeps all leases, and each breaks promise 5 on `far`. Writes wait for a frozen holder until its lease ends, so no lease can outlast a long freeze and also let writes resume within a second.
To lengthen leases only during a starvation would make that trade only then. It was not tried, and nor was anything about the wrong warning.

**Test.** `sim.TestStarvedNodesKeepTheirLeases` is expected to fail. No test shows the warning.
