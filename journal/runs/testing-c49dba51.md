# Testing c49dba51, and the fixes that followed

All of this but the costs ran on a machine whose load was mostly 40 to 100 on 32 cores. So it judges answers, and not times. Each find has its page among [the bugs](../bugs/README.md).

## Tests by people who wrote none of the code

| part | commit | finds | the worst |
|---|---|---|---|
| The core, with a checked record | c49dba51 | 6 | A recovery lost popped elements. Expiring keys stalled a connection's reads for seconds. |
| Clients and connectors | c49dba51 | 9 | With no fault, a long pipeline at an edge repeated a write. |
| The operator's tools | c49dba51 | 7 | A slow import put TTLs on later writes. |
| The fixes to forks, recovery and storage | 521462f6 | 3 | A restart beside a damaged disk forked the log. That fix was undone. |
| The fixes to commands and the node's server | 7ac60134 | 2 | A write passed a deferred one that was refused. |
| The fixes to the edge, security and imports | 20aca01f | 4 | An edge that ended a large pipeline made ioredis repeat writes. |

Nobody has tried to break the fixes of those last nine. Nor were these tried: replies that wait for a slow clock, reads of expired keys on disks that are really full, Bull's larger limit, stops with real libraries, and signed backups at level 2.

Leads:

- Far reads that go through the log together have one try, so they may show an overdue key at a lagging node.
- A deferred pop may take an element for a client that has gone.
- A collection with huge members from level 0 may be too much work to change. `pcall(cjson.decode)` of deep input ends its script.
- The Go client's `XREAD $` through an edge may start from a lagging node's position.
- A session keeps an `OOM` reply, which the Go client then asks for until its time-out.
- `mustConfirmWatch` and `execWithOwnSteps` wait behind an overdue write with no deadline. A login there closes the connection in mid-pipeline.
- A new edge does not know c49dba51's words for a right that was lost, so a write in doubt may get a definite refusal. `request.Forfeit` ignores a parse error.
- `vetting.said` may bar a name that a restored cluster uses again.
- Receipts and heartbeats of backups are not signed.
- `node.latestState` compares no hash after its redo. `KeepCopy` may not fit on a nearly full disk. The scrub passes over a missing file.
- After a rollback, a node that an undecided fork has stopped advises an empty folder.
- A recovery or a power cut during `perch upgrade` was not tried.

## What the fixes leave, with no test

These follow from the designs. None has a test that is expected to fail yet.

- A popped element is lost [if its client or edge leaves during an outage](../bugs/long-outage-loses-a-popped-element.md), or [behind another write in doubt below level 2](../bugs/edge-below-level-2-hangs-or-drops-replies.md).
- [A very slow reader loses the last replies](../bugs/edge-overflow-makes-ioredis-repeat-writes.md) of a connection that is closed.

## The demonstrations

At 98cf6882, 91 of the 92 scripts for crashes, the edge, backups, imports, answers, security and old disks were quiet, in one run each. [The stop before a scan](../bugs/stop-and-cut-repeat-a-write-before-a-scan.md) reaches no verdict, and its adapted copy was quiet earlier.

## Second readings of changed tests

Most changes were as strict or stricter. These were weaker, and have been [read again](testing-eased-tests-of-c49dba51.md):

- Five mutants of forks and recovery now remove two guards at once. Three more scenarios withhold proofs from the old side.
- `TestUnsavedChangesOutliveEviction` waits for the catalog while it fills.
- The simulator's judge of tracking caches excuses a wrong clock that cannot be noticed, as its audit does.
- Two tests of backups without receipts expect a choice of positions, where they restored to a time.

## The record

The recorder's judge no longer excuses an edge that gives up, and it knows imports' spare keys and scans of several steps. c38c3840 fails at least 13 of its checks, and it notices all 27 planted faults.

| run | 2d23167e | 98cf6882 |
|---|---|---|
| All kinds of request, with faults, imports and backups | **Failed**: one late pop. | Passed. |
| All kinds, with power cuts and full disks | **Failed**: one late pop. | Passed. |
| All kinds, with TLS and recoveries | **Failed**: [6 of 360 popped elements were lost](../bugs/lossless-recovery-loses-popped-elements.md). | Passed. |
| A rolling upgrade from c38c3840 under faults, to level 2 | **Failed**: one late pop, and edges closed two connections. We did not trace those. | **Failed**: one late pop. |

A *late pop* had no reply from its edge when the client gave up, after 12 s or more. The last one was in doubt while no majority ran, and [such a pop now waits for its outcome](../bugs/long-outage-loses-a-popped-element.md). We did not trace the other three, and left the judge as it is.
No run had a lost acknowledged write, a repeated one, a stale read or a fork. Up to 0.22% of edges' replies took over 3 s. The runs with changes of members, with bad clocks and beyond memory were not repeated.

## What the fixes cost

The method is [the earlier one](testing-the-fixes-to-c38c3840.md#what-the-fixes-cost). No request failed, and no answer was wrong. The host withheld processors in the second and third turns of c38c3840, and in the first of e875a349.

| | c38c3840 | e875a349 |
|---|---|---|
| Read p99 in ms, `--client in-order` | 0.71, 1.20, 0.69 | 0.98, 0.62, 0.70 |
| The same, `--client edge` | 1.26, 1.96, 1.87 | 1.46, 1.16, 1.33 |
| The worse write p99 of the two | 298, 301, 303 | 300, 298, 298 |
| CPU seconds of both | 275, 289, 272 | 287, 248, 280 |

The two together took 1.6 s longer. Reads from disk and a sole voter's writes now do more work, which this does not measure.
