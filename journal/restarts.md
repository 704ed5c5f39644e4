# A restart is a change of membership

## The problem
A voter may come back with an old or empty disk and not know. Its earlier promises and votes may still be in flight.

## Options
- **Trust the disk, and detect rollback.** A rolled-back disk passes its checksums. Rejected.
- **Crash vectors on every message**, as in *Recovering Shared Objects Without Stable Storage*. Sound, but a second mechanism
  beside membership changes, which we need anyway.
- **One mechanism (chosen).** An acceptor is an incarnation and never restarts. A `Join` in the log replaces one by the next. The
  voters of a slot are those that the slots before it lead to, and a new leader needs promises from each slot's own voters.
  Nothing else is special: a forgotten promise stops counting because the walk passes the `Join`.

Disks matter only when too few acceptors are left to choose a `Join`. A ballot then says so (`Quorum`), and the first leader to see a
majority joined replaces it with an ordinary one.

A snapshot does *not* start a new incarnation, although that would have been simpler: a voter that is merely far behind may be
needed for the majority that would have to admit it.

## What went wrong
The first 2,000 random seeds found no wrong answer and six hangs. A hostile reading of the code then found more than the seeds had.

| found by | fault | mend |
|---|---|---|
| seeds (5 in 2,000) | The tail promoted a reader, which did not know that it should promise. | Readers promise too when a ballot is stuck. |
| seeds (1 in 2,000) | After a removal and a crash of all, the restart waited for the removed voter. | The disk records the last membership change. |
| review | Three voters, "remove C" in the tail, and one restart: no leader, ever. Phase 1 was all or nothing, and the new voters could not join without a leader. | The owner proposes the part of the tail that it has quorums for. This also lets promises come in pages. |
| review | A frozen voter, replaced under its name, thawed and granted: a **stale read**. | Grants count only from the incarnation that the log names. |
| review | An old disk from a cluster's one-voter days restarted alone at once: a **fork**. | Every restart by disks first listens for a second, which R4's wait hides. |
| review | After `perch recover`, a returning voter went on from its own different log: a **fork**. | Forced ballots start an era. A node that had chosen past the era's start sets its data aside. |
| second review | Two forced recoveries that did not know of each other got the same era: a **fork**. | An era names its parent and has a random tag. Siblings ignore each other. |
| third review | Only a snapshot's source kept the log after it, for a minute, while a voter asked the leader for that log. Under a heavy load it took **snapshots for ever**. | It catches up from the source, whose offer lasts while it does. |

Our wrong guess was that random faults cover membership. They seldom hit the 100 ms in which a change is in flight; they now aim at it.

## What remains
Two live processes under one name can still give a stale read, at a holder that is cut off with the old one before it has received the `Join`.
Closing that needs the `Join` to be released by the *other* voters, which can hang a cluster that has just lost a second one. We chose
the rule instead: replace a machine that may still be running under a new name.

That was [closed later](bugs/two-processes-one-name.md), by a wait that cannot hang.
