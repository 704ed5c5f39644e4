# A replaced voter that still ran could fork the log in a recovery

Status: fixed.

Found by the developers, while they mended or reread related code.

## How it showed

A second reader found it, in the simulator. Two voters of three recover, and one is cut off in the middle of that. An empty machine is started under its name and joins, as does the third voter.
These two lose touch with the recovery's owner, and acknowledge a write. The owner then meets the old process, whose consent has not yet lapsed.
The two are a majority of consenting disks, and choose another value for the write's slot. No disk was old when the operator gave the command.

Scripts then showed these relatives, each in at least 99 seeds of 100:
- The replacement joins before the forced ballot begins. The others then follow that ballot, and **one era** has two logs.
- The owner, or the old process, passes the `Join` by a snapshot. The log forks in a new era.
- The consent is renewed, by an order that was on its way or by the command that is still running.
- The old process only promises. The owner proposes a write of its own under the forced ballot, and the next recovery, on good disks, prefers that to the acknowledged one.

A tester then found, on real processes, that the first fix covered only a replacement that starts while the command runs. If it had joined earlier, `perch recover --yes` forked the log
without a word, although a node that it asked had applied the `Join`. The same tester made `--yes` fail on good disks, with a voter that had restarted twice while it lagged.

## What caused it

A consent is the operator's word that a disk is not old. A replacement makes the disk old, and the consent outlived that.
Nor could anyone tell a replacement from a restart, since a disk did not know its own processes.

## How it was fixed

See `replica/namesakes.go`. A *namesake* is another process under a node's name.

1. A node withdraws its consent when it first receives a namesake's `Join`, or installs a snapshot that names one, unless that process ran on its disk. It refuses every order that quotes an earlier moment.
2. In the phase 1 of a forced ballot, a promise that lacks such a `Join` counts as a disk's only through the `Join`'s slot.
3. A disk remembers its processes, in `data/PROCESSES`. A process syncs that before it sends anything, and later adds the slot at which it joined. `perch recover` looks at the processes that any node shows
   under a voter's name, in its view or in its unchosen slots, from the voter's own position on. If the voter's disk does not remember one, the command names the voter and asks, before it gives or renews a consent. With `--yes` it fails.
4. It does the same for a namesake that the disk does not remember and that no node knew of when the operator confirmed. That holds for a folder of an earlier release too, to which rule 3 applies only once its node has rejoined.

A replacement votes only for slots after its `Join`. The old process receives slots in order, so its vote for such a slot shows that it has the `Join`. By rule 2, so does a promise that counts there.
By rule 1 its consent is then younger than that news. By rules 3 and 4 the operator confirmed after the replacement had started, and by rule 3 was told of it.
The old process judges this itself, so it does not matter which ballot chose the `Join`, or how the owner learned of it.

## What no node can know

An operator may still answer yes, with a process that has been replaced. Take voters A, B and C, where A and the process B1 are told to recover.

1. In history X, an empty machine B2 joins under B's name, by the votes of A and C. B2 and C then die for good, and have chosen nothing more. The disks of A and B1 have every write.
2. History Y is the same, but B2 and C are only cut off. They are a majority that never stopped, and go on acknowledging writes.

A, B1 and the command get the same messages in both. They can know that B1 was replaced, but not whether B2 has ended. If they go on, Y forks. If they never do, X is lost, although a majority of disks lacks nothing.
So the command says what it knows, and the operator decides.

The command cannot warn if no node that it reaches has received the `Join`, as when B2 joined under a leader that is now cut off, by the votes of other voters. Nor can it tell an old copy of a folder by its processes, if no later one has started.

In Y, B1's disk lacks the votes of a voter that goes on voting elsewhere. So this is a recovery on an old disk, which [guarantees.md](../../docs/guarantees.md) already assumes away, and the same case as
[a copy of a running voter's disk](failed-recovery-on-an-old-disk.md#what-no-system-can-avoid). B2 and C may even follow the recovery's ballot and go on in its era, so that one era has two logs.

## Which tests show it

All are in `internal/lab/sim`. `TestR14ReplacedVoterThatStillConsentsLosesNothing` is the first case, and forked in 83 seeds of 100. The relatives are in `namesake_test.go`.
`TestR14RecoverNamesAVoterThatWasReplacedEarlier` is the tester's case.
`TestR14RecoveryGoesOnPastAPredecessorsJoin` and `TestR14RecoverTrustsADiskThatHasRejoined` show that good disks still recover. Each guard has a mutant.
Two tests in `internal/node` recover on an old copy on purpose. They now check that `--yes` fails and names the voter, and then answer yes.

## What it cost

A script can no longer recover with `--yes` on a folder that is known to be replaced or old. Somebody must answer the question.
A recovery on good disks can take a needless warning, or with `--yes` a second run, if a voter restarts and joins between two answers of one survey. In the simulator that was about 1 question in 2,000.
The warning is also needless, and `--yes` fails until the node has rejoined, if a folder has been back to an earlier release, or could not save its list.
Each start syncs one more small file, and so does each join. Earlier releases pass over that file. A damaged one remembers no process, so the command asks about that voter until it has rejoined.
The same holds for [a file that has been deleted](missing-processes-file-hides-a-replacement.md).
At first a damaged one counted as an earlier release's folder, and a tester forked the log by flipping one of its bits (`store.TestHistoryOutlivesARestartUnlessItIsDamaged`).
A voter that lags behind a `Join` under its name must receive that before its promise counts. A node's status has four more fields: `namesakes`, `sightings`, `processes` and `processes_since`. The disk format and the peer version are unchanged.
The fix holds only once the voters and the command have it.

## Attempts that failed

- At first a voter also withdrew its consent at the `Join` of its own predecessor. The command renews it, but a single order then recovered nothing, in seeds 321 and 402 of `TestSeeds` and two of `TestMinoritySeeds`.
  A process that ran on the same disk now leaves the consent alone (`TestR14AVoterKeepsItsConsentAtItsOwnPredecessorsJoin`).
- The owner [stopped counting the old process](late-consent-forks-an-era.md) under the ballot that chose the `Join`. It then started a new attempt, which counted it. That guard stays, for a consent that is given anew.
- At first the command failed at any namesake that was new to the voter itself. That stopped 4 recoveries on good disks in 300 seeds of `TestSeedsThatRecoverFromAnyMajority`.
- It then took for approved every process that any node knew of at the first question, which never showed them. This page argued that a record of each disk's processes would not help, since it is the same in X and Y.
  That proved too little: both differ from an ordinary restart, and a question loses nothing.
- At first a promise counted only once its sender had seen the `Join` chosen. `TestR14LeftoversInAPromiseOutrankNothing` then stalled. It is enough that the promise holds the `Join`.
