# A replaced voter that still ran could fork the log in a recovery

Status: fixed.

## How it showed

A second reader found it, in the simulator. Two voters of three recover, and one is cut off in the middle of that. An empty machine is started under its name and joins, as does the third voter.
These two lose touch with the recovery's owner, and acknowledge a write. The owner then meets the old process, whose consent has not yet lapsed.
The two are a majority of consenting disks, and choose another value for the write's slot. No disk was old when the operator gave the command.

Scripts then showed these relatives, each in at least 99 seeds of 100:
- The replacement joins before the forced ballot begins. The others then follow that ballot, and **one era** has two logs.
- The owner, or the old process, passes the `Join` by a snapshot. The log forks in a new era.
- The consent is renewed, by an order that was on its way or by the command that is still running.
- The old process only promises. The owner proposes a write of its own under the forced ballot, and the next recovery, on good disks, prefers that to the acknowledged one.

## What caused it

A consent is the operator's word that a disk is not old. A replacement makes the disk old, and the consent outlived that.

## How it was fixed

See `replica/namesakes.go`. A *namesake* is another process under a node's name.

1. A node withdraws its consent when it first receives a namesake's `Join`, or installs a snapshot that names one. It refuses every order that quotes an earlier moment.
2. In the phase 1 of a forced ballot, a promise that lacks such a `Join` counts as a disk's only through the `Join`'s slot.
3. `perch recover` notes the processes that any node knows of when the operator confirms. If a voter later lists another namesake, the command asks again before it renews a consent. With `--yes` it fails.

A replacement votes only for slots after its `Join`. The old process receives slots in order, so its vote for such a slot shows that it has the `Join`. By rule 2, so does a promise that counts there.
By rule 1 its consent is then younger than that news. By rule 3 the operator confirmed after the replacement had started.
The old process judges this itself, so it does not matter which ballot chose the `Join`, or how the owner learned of it.

## What no node can know

An operator may still confirm a recovery with a process that has already been replaced. Take voters A, B and C, where A and the process B1 are told to recover.

1. In history X, an empty machine B2 joins under B's name, by the votes of A and C. B2 and C then die for good, and have chosen nothing more. The disks of A and B1 have every write.
2. History Y is the same, but B2 and C are only cut off. They are a majority that never stopped, and go on acknowledging writes.

A, B1 and the command get the same messages in both, so they act alike. If they go on, Y forks. If they refuse, X is lost, although a majority of disks lacks nothing. It would not help to record which disk each process ran on, since that is the same in both too.
Perch also meets a third history, in which B2 was B1's predecessor on the same disk, and crashed before it could save its `Join`.

In Y, B1's disk lacks the votes of a voter that goes on voting elsewhere. So this is a recovery on an old disk, which [guarantees.md](../docs/guarantees.md) already assumes away, and the same case as
[a copy of a running voter's disk](bug-failed-recovery-on-an-old-disk.md#what-no-system-can-avoid). B2 and C may even follow the recovery's ballot and go on in its era, so that one era has two logs.

## Which tests show it

All are in `internal/sim`. `TestR14ReplacedVoterThatStillConsentsLosesNothing` is the first case, and forked in 83 seeds of 100. The relatives are in `namesake_test.go`.
`TestR14RecoveryGoesOnPastAPredecessorsJoin` shows that good disks still recover. Each guard has a mutant.

## What it cost

A recovery on good disks can take a second answer, or with `--yes` a second run. That happens if a voter's earlier process died before it saved its `Join`, and the command had not heard of that process.
It happened in none of 300 seeds each of `TestSeedsThatRecoverFromAnyMajority` and `…AfterChanges`.
A voter that lags behind a `Join` under its name must receive that before its promise counts. A node's status has two more fields, `namesakes` and `joiners`. No disk format or peer message has changed.
The fix holds only once the voters and the command have it.

## Attempts that failed

- The owner [stopped counting the old process](bug-late-consent-forks-an-era.md) under the ballot that chose the `Join`. It then started a new attempt, which counted it. That guard stays, for a consent that is given anew.
- At first the command failed at any namesake that was new to the voter itself. That stopped 4 recoveries on good disks in 300 seeds of `TestSeedsThatRecoverFromAnyMajority`. It now goes by what all nodes knew.
- At first a promise counted only once its sender had seen the `Join` chosen. `TestR14LeftoversInAPromiseOutrankNothing` then stalled. It is enough that the promise holds the `Join`.
