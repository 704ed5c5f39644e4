# The simulator

## The problem
A stale read needs several rare things within a few milliseconds: a lease that is still live, a
write released without its holder, and a read of that key there. Real processes meet that too
seldom, and never twice. `internal/lab/sim` runs the real replica, gate and state machine on one
goroutine, with time, network and disks drawn from one seed.

## Choices
- **Clients chase revelations.** Whenever a value is first acknowledged or read, they read its key
  on the other nodes a nanosecond later, and they read every key on a node that wakes or restarts.
  Random reads alone were not measured against this.
- **Each seed has only some kinds of fault** (1 to all 23), and up to nine faults in ten wait for a
  grant, a promise, a rewind, or a write, roster change or join on its way.
- **Forks fail at once.** Every node is held to the first node's value for each slot and
  checkpoint. The clients' record is checked at the end, against the log stream.
- **A disk is the list of saves that built it.** A trailing checkpoint is a shorter list, and a
  snapshot or an old disk is a copy of one.

## Can it fail?
One rule was broken at a time in a copy of commit 8c0759a. The unbroken code passed all of these runs.

| broken | wrong answers in 500 seeds | scripted scenario, of 4 seeds |
|---|---|---|
| R1, a debt of half the grant | 52 | |
| R2, no floor | 26 | |
| R3, another incarnation's grant is used | 15 | |
| R3, another incarnation's receipt counts | 0 | none |
| R4, no wait after a start | 0 | 4 |
| R5, a majority alone | 366 | |
| R6, receipts at any ballot | 3 | 4 |
| R7, no marks for the log found at a start | 0 | none |
| R8, a change waits for no responder | 1 | 4 |
| R8, serving until applied | 0 | 4 |
| R9, no wait for the clock bound | 180 | |
| R15, a lease from the applied voters only | 0 | 4 |

The wrong guess was that aimed faults would find them all. Five breaks got through 500 seeds, so
each guard now has a scripted scenario, and `internal/lab/sim/mutants` holds it to that: 96 patches, each
with the test that must fail and the way in which it must. Unit tests hold 10 of them instead.

- **One build for all.** A patched function gets a patched copy of its body, chosen by a variable of
  the environment, and all of it exists only in a `-overlay`.
- **R3 for receipts** was guessed to need two live processes under one name. It does not: the old
  incarnation's receipt, never synced, is enough to settle a debt to the new one.
- **R7's marks after a start** are mostly masked, as guessed: a slot from disk is received, and marked,
  again before it counts. They matter during a slow replay of slots known to be released, and when the
  log has overtaken a snapshot. Both have a scenario.
- **Two guards hide behind others**, and their mutants remove both: a grant before joining is also
  refused by its holder, and a report that cannot cross a dead link is made up for by a third node's word.
- **A new guard can hide an old one.** Once nodes noticed a step of their wall clock, a leader set an hour
  ahead stamped nothing, and the mutants of R9's two limits survived. Its clock now gains the hour in
  steps too small to notice. Random load did not catch a chain out of order either; a script does.

## What a review found that the seeds had not
Seeds never shrank a cluster below two voters, seldom crashed a node during a change, and never
damaged a disk after one. Three new faults do. With each of the review's fixes undone:

| undone | failing seeds | scenario |
|---|---|---|
| a removed voter may witness its removal | 14 of 1,000 | fails |
| the disk remembers the last change | 2 of 1,000 | fails |
| a new leader proposes a partial tail | 2 of 2,500 | fails |
| a superseded voter's grants do not count | none: seeds run one process under a name | fails |
| an old disk listens before it restarts alone | none: see the last section | fails |

Crashes at a random time within two round trips of the change found the partial tail in none of 1,000
seeds. The fault now crashes the leader as the change leaves it, and the bug is still rare. With
nothing undone, 10,000 seeds pass.

## Faults that outlast the timers
A seed's longest fault was 10 s, so [a write applied twice](once.md) after 150 s went unseen. There are now two ways round that.

- **Short ticks.** A quarter of the seeds shrink R16 until a token lives for about a second, and add a fault that outlasts it. Two in five of those also have
  only a few kilobytes for tokens, in amounts that differ among nodes. Half of the clients state a tick and repeat at any later time. The others repeat within their window, often
  at its very end. A tenth of all copies lie unread in a socket for a while.
- **Long faults.** `TestLongFaults` keeps every timer at its real length, and holds up to three of 16 kinds of fault for 10 s to 11 minutes, or to `-longest`. Ordinary
  faults come before and after. Clients are nearly silent in between, so a seed takes about 2 s. At the end every member must take a `ONCE` write, and on `kestrel` a leader
  that is paused must be replaced within 1 s. Shrinking each timer instead would have meant some 30 more settings.

| horizon or timer | length | outlasted by |
|---|---|---|
| `ONCE` tokens, their quotas and a stock client's window; watches | 30 ticks | short ticks, and long faults |
| The log kept in memory, and on disk, for a peer that lags | a size | `KeepEntries` of 1 to 32; the fault "trim" |
| A lease, its stretch, and the wait after a start (R1, R4) | 2 s | ordinary faults |
| The time for a write, a read, or a turn in a user's line | 1 to 3 s | ordinary faults |
| A stamp; distrust of a clock that stepped (R9) | 0.55 s; 1 s | ordinary faults |
| The calendar: being sure, and a voter's reading | 2 s; 10 s | long faults |
| A hot key | 15 s | long faults, by the clients' silence |
| Patience with a leader: silent, or just slow | 5 s; up to 5 min | long pauses, cuts, delays and slow disks |
| A leader's shortest turn; shunning one that was replaced | 10 s; up to 5 min | long faults |
| Probation (R10) | up to 16 s | a long stutter or slow disk |
| Sitting out, and the record of freezes (R10) | 70 s; 3 min | a long stutter |
| A link that trickles: patience, retest, sounding (R11) | 2, 10 and 40 s | a long late lane; links of a limited rate only in scenarios |
| Patience with a snapshot's source | 30 s, doubling | the long fault "slow snapshot", for four doublings, or seven at 70 min |
| Memory of an overload, and of the log's best rate | 2, 5 and 30 s | long faults |
| Memory of a node that is no member | 10 s | long faults, when members change meanwhile |
| The planner's window; its memory of a tenure; the longest tenure | 30 s; 10 min; 1 h | `rashPlanner`; long faults; `-longest 70m` |
| An origin's session, and its resending | none: they last as long as its incarnation | long cuts and pauses |

These are **not** outlasted here, since the code is outside the simulator or the audit needs the whole stream: the stream's own trimming by size and age, the transport's
timeouts (1 to 30 s), resuming a snapshot (1 min), a staged backup (2 min), the scrub (1 h), the server's limits on logins and stalls (30 s), and closing
connections after a freeze (30 s). Nor do the long faults overlap an operator's `init`, `recover` or `import`, so they do not outlast an order to recover (10 s).

What they found: with R16 in place, no wrong answer and no stall, in 300 seeds with faults of up to 11 minutes, 48 of up to 70, and 2,000 with short ticks. Without its test of a write's age,
10 of 40 long seeds apply a write twice. The failures on the way were the simulator's own:
- Ticks that came faster than a round trip never let the log rest for the audit. They now slow down first.
- One seed took a node that was sitting out, as R10 allows for 70 s, for a stall. It had held a lease for a moment, while no neighbour could stand in.
- A process that woke let a connection's new write pass that connection's earlier ones in the loop's backlog, which a real queue cannot.

## What is reached
600 seeds reach 96.9% of the statements of the protocol's packages. Coverage showed that none read the
stream or made a planned roster change, so now they do. Scenarios reach a snapshot that overtakes the
leader or a node's own writes, snapshots across a forced recovery, a promise in pages, a bad clock and a
full origin. The 26 blocks that neither reaches are assertions, refused arguments, the bounds on
unsaved bytes, reads and peers, a multi-key read's last try, and commands that write every key, of
which there was none when this was measured. `TestSeeds` fails if any of 27 rare situations is reached by no seed.

`FuzzPeerMessage` ran for a minute on bytes alone and found nothing, since few changed messages still
decode. So it also edits the numbers in a message. 24,000 random edits gave one panic, three times: a
write that names a node as its origin, with a number that the node has not yet used.

## What its first run found
Of 2,000 seeds, none gave a wrong answer and six never recovered:
- Four: a restart found a promotion in the log's tail, so phase 1 needed the new voter's promise.
  That node still took itself for a reader, and readers made no promises.
- Two: a removed voter halted, then the others crashed and came back with checkpoints from before
  the removal, and waited for it for ever.

The timing tests found that the ballots of forming a cluster doubled patience, so that a leader
paused soon afterwards stalled writes for 0.9 to 1.3 s on `kestrel`. With these three fixed, 5,000
seeds passed, and the worst stall in 20 trials was 648 ms.

## Cost
A seed simulates 12 s on average and takes about 140 ms of CPU on a busy shared machine, against an
aim of 50 to 100. Collecting less often in the tests brought it down from 250 ms (different commits
and different load, so only roughly).

In a profile, 57% is the replica's `Flush`: 11% looks up reports by name for R5, and 8% grows the
list of votes. Keeping that list on the stack saved 12% of a timing test. The simulator's own share is
small: using deliveries and timers again saved 5%, and a ballast for the collector nothing.

So the default run is shorter instead: the first 4 trials and 300 seeds (with 200, it took 2.4 minutes of CPU). With
`CI` set it is 20 trials and 1,000 seeds, in 8.5.

## What it does not model
- Only commands take time, by the work that they are charged: see [the account of work](work-account.md). A read never runs in the middle of a step of the protocol's loop. Races
  between the gate and the loop are for the gate's own tests.
- Messages are passed by pointer: no codec, and no bandwidth but in one scenario. Torn or flipped bytes are the store's concern.
- Only one disk is bad at a time, and none while a promotion or removal is in doubt.
- No seed brings back a disk from when its node was the only voter. If that node is also cut off for
  a second, it restarts alone and the log forks, in 4 runs of 4: R14 lets a cluster of one trust itself.
- In the timing tests, packet loss is a lane that stops for 1.25 round trips and 10 ms, and a starved
  node is frozen for 95 ms of every 100. Both are guesses, to be compared with real processes.
