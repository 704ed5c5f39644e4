# A snapshot replaced data that could not be compared, with nothing set aside

Status: fixed.

Found by reading the users of the lineage, and then shown in the simulator.

**How it showed.** A reader had the last copy of a write, since its only voter had been rolled back. It returned after over 64 changes of leader, and took a snapshot. The write was then on no disk.

**Cause.** A lineage keeps 64 runs. Beyond that `Differs` is false, and some callers took that for agreement.

| user | now |
|---|---|
| Any snapshot | The node first sets a copy of its data aside, unless its chosen log is shown to be a start of the snapshot's. |
| `recovery.Compare` | It took two logs of one era to agree. It now says that it cannot tell, so that founder takes a snapshot and keeps a copy. |
| `Tail.hasCommittedAgainst` | A founder leaves an era whose plan cannot be compared with the keeper's log. |
| `Rival.Supersedes` | Its stop could name a slot that had been dropped, and then reached no peer. It names the last run. |
| `answerRelayed` | It also answers a log that is beyond comparison. |
| `Log.IsRival` | Unchanged, or every laggard would be a rival. One that catches up by the log is compared in full before it can join, and a snapshot keeps a copy. |
| `Rival.RunsWith` | Unchanged. It leads only to setting data aside. |
| `NewPlan` | Unchanged. It compares at the last slot of both lineages, which is never dropped. |
| `paxos.hasParted` | Unchanged. Leftovers that outlast a snapshot also hold its last slot, whose author is known. |

**Cost.** A node with a good disk that has missed 64 changes of leader keeps a copy too, which takes room until an operator removes it.

**Tests.** `sim/incomparable_test.go` and `recovery/incomparable_test.go`, with mutants, hold the first three rows. The next two have no test of their own.
