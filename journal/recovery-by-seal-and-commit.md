# Recovery by seal, stage and commit

This replaces the design in [forced-recovery.md](forced-recovery.md). The code is in `internal/protocol/recovery`, and the command in `internal/api/admin/recover.go`.

## The problem

`perch recover` used to give the voters a consent, and they then ran a forced ballot among themselves. Four batches of patches had not closed its bugs, since three things were wrong in the design:

- An attempt overwrote logs before it took effect. So one that failed on an old disk could lose a write. The rescue of such writes took four readings, and [still had two holes](bugs/failed-recovery-on-an-old-disk.md).
- The nodes had to agree among themselves who starts an attempt, when it has failed, and whose disk counts in it. That was consents, elders, latecomers, namesakes, trials, stranded voters and overtaking, each with a timer.
- Eras formed a tree, and a node could move up or down it. Comparing two took branches, ancestors and prefixes in every report, and [sometimes could not be done](bugs/logs-cannot-be-compared.md).

## The design

The command does the coordinating, since there is exactly one operator's decision to carry out. It seals a majority, plans from what they say, has them fetch the plan, has them commit, and starts them.
An era is a number, and nodes only move up. CockroachDB's tool also collects, plans and applies, and etcd's restore also begins a new identity. Consul recovers offline, and TigerBeetle only beside a healthy cluster.

A model came first. It has seven nodes, interrupted and concurrent commands, changes of voters in tails, and a minority of old or empty disks. It has no leases, snapshots or old formats.

| variant of the model | runs | lost a chosen slot |
|---|---|---|
| the design | 1,000,000 | 0 |
| start before all have committed | 100,000 | 1,183 |
| a disk that began empty counts | 100,000 | 201 |
| the longest log wins | 100,000 | 45 |
| any attempt's number is taken | 100,000 | 23 |
| a sealed process's own Join lifts its seal | 100,000 | 15 |
| no stage | 100,000 | 4 |
| tails of lower eras count | 100,000 | 0 |
| orders name no process | 100,000 | 0 |

The million runs made 14.9 million commands, 308,472 plans with a change of voters in the tail, and 83,829 crossings. In 120,000 more, nodes forgot recent chosen slots at restarts, with no violation.

## Where the code differs from that design, and why

- **No tail passes through the command.** A tail counts only until it differs from the plan, so the founder that holds the plan's last slot holds all of it. The command then needs only runs of ballots and authors, and the changes of members.
  Those fit in a status. Orders stay small, and no keys reach the operator's machine.
- **Two sources, not one.** The chosen part comes from the longest chosen log, and the rest from the last tail. With one source, a deposed leader's tail from a release without authors could not be told from the chosen log, and would have replaced it.
- **The command keeps no state that matters.** The seal names all founders, so the plan follows from the attempt. A second command, or the same one run again, takes up the attempt that it finds. Two at once help each other.
- **The staged part is in memory.** An order names a process, so a staged plan is of no use after a restart, and saving it would buy nothing. Chosen slots go straight into the log, so a laggard's progress is kept and its memory is bounded.
- **No filter for the highest era.** Ballots already compare by era first, and the model finds no fault without it.
- **A crossing keeps its tail until it has caught up.** The model swaps the log in one step, which a real node cannot. We first meant to void the tail on crossing. But two former voters could then cross, forget a change of members, and be a majority that finds nothing.
  Keeping the tail makes crossing a plain promise to a higher ballot. So `paxos/leftovers.go` stays, and not only for old folders.
- **An era has started if a chosen log has one of its slots.** Our first rule was "if some unsealed node is in it". An empty node could break that, by taking a snapshot from a founder that had only committed.
- **An even number stands for "listed in PROCESSES".** The design had a flag in the Join. It would also have had to be in each member of each checkpoint. Earlier releases drew only odd numbers, so the number can say it.
- **The time is part of an era's number.** An old disk forgets attempts, so "above all that I see" can be below an era that was lost. Only convenience rests on the clock: tests run with it an hour fast.
- **A frozen process starts over by itself** if its era goes on without it. It replaces itself, as after damage, and its next Join lifts the seal. Otherwise a command that sealed one voter just as the majority came back would leave that voter out until someone restarted it.

## What the command checks before it seals

A seal binds: the cluster then waits until some recovery finishes. So the command first makes a draft plan from unsealed nodes, and seals nobody if that fails. It also leaves out voters that the others cannot hear, and refuses if a node that it leaves out has more than the plan.

We considered letting a founder that has not yet staged lift its own seal, as a participant in a two-phase commit may abort before it votes. It is safe by that argument. But staging follows the seal within a round trip for most founders, so it would gain little, and the model does not cover it.

## Wrong guesses

- The command first went straight to the start once all had committed. A voter that had returned meanwhile, with a write that an old disk lacked, was then passed over. Until one founder has started, a further disk now means a new attempt.
- A changed set of founders was first given 2 s to settle, against lost answers. The commit happened within those 2 s, without the voter that had just returned. Only a *smaller* set waits now.
- Where logs differ, we first went on only with the highest era. With a wrong clock that refused the side which had the majority and the latest writes. A side is now barred only by one that provably went on from it, and otherwise the operator is asked.
- A command that was still waiting for its new leader to be ready went on to recover from the next outage too, on a disk that had been swapped. It now stops once it has seen a leader and lost it.
- A survey waits a second for each node that does not answer, and a recovery needs about eight. The command now asks only those that answered, except before the commit.
- Fetching from one source did not by itself end the [stall on narrow links](bugs/recovery-never-ends-on-a-narrow-link-and-a-slow-disk.md).
- Two commands that saw different nodes each began a new attempt for its own set, again and again. The one that sees fewer now waits a little first.
- A founder could take a snapshot only from the keeper. Snapshots are not relayed, so one dead link held a sealed cluster up for good. A tester found that on real processes. Any founder within reach will now do, and it also supplies the log after its snapshot.

## What new seeds found

- **A late answer.** "The log is trimmed" could arrive after the snapshot that it called for. The founder then fetched that snapshot for ever, with good disks. Seen in seed 52000552 of `TestSeedsThatSalvageAnyMajority` on eb35644, and 52002411 of `TestRecoverySeeds` on 3b97dea. The answer now counts only for the slot that was asked for.
- **Two logs in one era.** A recovery committed on an old disk, and started at one founder. The others went on to a second attempt, and learned there of writes that the first had lost, while still in its era. The founder that had started then barred them, and had no majority itself. Seen in seed 52001111 of `TestLossyRecoverySeeds` on eb35644.
  Our first fix only let the operator go on, and the simulator rightly went on to report a fork. Such a founder now leaves the era before it learns anything (`Founder.LeavesEra`). One that has only crossed into the era holds no plan to compare, and is left to R21.
- **A lease that only looked long.** A node set its data aside on two reports that were made 0.3 s apart and arrived 2.9 s apart. Seen in seed 52003349 of `TestSeedsThatSalvageAfterALossyRecovery` on a551d77. A silence now adds at most 250 ms to the 2 s that are needed. A queue that drains slowly can still stretch them, and the data is kept in any case.
- **Each waited for the other.** One command started two voters, just after another had sealed the third. The two could get no lease until they had compared their data with the third's, and it would start over only once it saw a lease. Seen in seed 248 of `TestSeedsAfterALossyRecovery`. A majority that has joined is now enough. `TestR14FrozenProcessStartsOverForAMajorityThatAwaitsIt` and a mutant guard that.

Seeds take other paths on later commits, so we checked each fix on the code that had failed.

We ran these new seeds on commits from 7e62767 to 692ff2d. The aim was 20,000 of each, and the machine had no room for that.

| test | seeds | of those, on 692ff2d | failed, all before 692ff2d |
|---|---|---|---|
| `TestRecoverySeeds` | 8,100 | 2,400 | 1 |
| `TestLossyRecoverySeeds` | 8,100 | 2,400 | 1 |
| `TestSeedsAfterALossyRecovery` | 8,100 | 2,400 | 0 |
| `TestSeedsThatRecoverAChangeOfVoters` | 8,100 | 2,400 | 0 |
| `TestSeedsThatRecoverFromAnyMajority` | 8,100 | 2,400 | 0 |
| `TestSeedsThatRecoverFromAnyMajorityAfterChanges` | 8,100 | 2,400 | 0 |
| `TestSeedsThatRecoverBesideARemovedVoter` | 8,100 | 2,400 | 0 |
| `TestSeedsThatSalvageAnyMajority` | 7,500 | 1,800 | 1 |
| `TestSeedsThatSalvageAfterALossyRecovery` | 7,500 | 1,800 | 1 |
| `TestEpisodes/good_disks` | 7,500 | 1,800 | 0 |
| `TestEpisodes/good_disks_members` | 7,500 | 1,800 | 0 |
| `TestEpisodes/old_disk` | 7,500 | 1,800 | 0 |
| `TestEpisodes/old_disk_and_members` | 7,500 | 2,400 | 0 |
| `TestSeedsThatFailOnOldDisks` | 6,600 | 2,400 | 0 |
| all | 108,300 | 30,600 | 4 |

On 18a8f9c, 20,000 more from seed 90000001 passed for each of `TestRecoverySeeds`, `TestLossyRecoverySeeds`, `TestSeedsAfterALossyRecovery` and `TestSeedsThatRecoverFromAnyMajority`.
On 8ddb3fa, 20,000 from seed 120000001 passed for each of `TestSeedsThatFailOnOldDisks` and `TestSeedsThatRecoverBesideARemovedVoter`, in 44 and 38 minutes of processor time.
On 974eed7, the same 20,000 seeds passed for each of nine more searches of recovery, which makes eleven.

All of them ran with a lighter workload than before: we had made half of the commands steady, so that more would get through all four steps. That was against the rule not to change a fault test, and it is undone. The last find above showed only then.
`TestSeedsThatRecoverBesideARemovedVoter` also has its timing back. What the table counts under that name is now `TestSeedsThatStrikeARecoveryBesideARemovedVoter`.

## Costs

- A recovery that fails after its seal must be run again, even if the absent voter returns. The nodes say so.
- A voter that missed both a recovery and 64 changes of leader sets its data aside and takes a snapshot. The ancestors used to spare it that.
- If former voters with old disks were recovered beside a running majority, the operator empties them. They used to yield by themselves, by counting changes of members, which could also make the true side yield.
- A folder that an earlier release left in an unfinished recovery opens sealed. The plan does not rescue writes behind that recovery's no-ops. `perch backup folder` still does.

## Two mutants that came to survive

The mend of the late "trimmed" answer, and `LeavesEra`, left two mutants alive. Taking the voiding out of `Log.Overrule` still loses a write, in `TestR14LeftoversOfAnOlderReleaseOutrankNothing`, so that test now holds it.
Without a new checkpoint at a start in a later era, no scenario fails any more. We kept that guard, and its test now looks at the checkpoint itself. Whether a peer still needs it is not shown.
