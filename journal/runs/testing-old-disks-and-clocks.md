# Testing old disks, disputes and proofs against clocks

Someone who had not written the code tested [removed names](../removed-names.md), [signatures](../signatures.md), [disputes](../disputes.md) and [proofs against clocks](../clock-proofs.md),
on cbafb8d and, where it says so, on 58f6fde. The nodes were real processes on one machine, each with its own cluster file. Links were cut by nftables, and delayed by proxies.

Under load, a writer and a reader ran at every node that had ever been named, removed ones too. Each `INCR` had to give a new number above all that were acknowledged before it began,
and each `GET` had to be at least that. Expiring keys, scripts and `ONCE` ran alongside, so that results would differ if any of them varied by node.

## What broke

### An old side that has restarted often overwrites the true one

One voter grows to three. It comes back on its first disk and file behind a cut, takes writes, and restarts 40 times there. Each restart adds two runs to its lineage, which holds 64.
So nothing in its messages reaches back to the true side's last slot. When the cut heals, the logs cannot be compared, and it is shown no signature, since nobody can prove that it lacks one.
The true voters take it for a peer that is ahead, and follow it.

| the old side's log | result |
|---|---|
| trimmed; the true voters run under load (58f6fde) | Both install its snapshot, and exit within 6 s as "removed". All 125 writes that they had acknowledged are gone from every disk. Nothing is set aside, and no fork is logged. |
| trimmed; the true voters have restarted | The same loss. All three nodes answer with the old side's values. |
| whole | The true log grows to the old one's length, by 300,000 slots in two runs. The digests then differ, and the old side stops. No write of the old side took effect. |

That the old side serves until it is heard cannot be avoided. That it then destroys the true side's data can: it had chosen more slots than the true side, with an earlier version of the members.

The first three runs passed, and only a `RELEASED` of 5,109 on a side that had taken two writes gave the fault away.

### An old side that hears the cluster only through its own reader goes on

On 58f6fde, a sole voter and its reader come back on old disks and files, go on alone, and add another reader. Then only the first reader's links to the true voters heal.
The old voter hears both of those through it, and logs the fork. Yet all three old nodes still gave the old value 8 s later. The true voters logged nothing of the old voter, so it seems that no report of its reaches them, and it is shown no signature.
If the old side has not changed its members, it stops after 2 s, by the rule for copies that have no secret.

This passed at first, since the script healed all links and then cut some again, and a signature got through in between.

### A clock that was proved wrong is trusted, and reads are stale

Two voters are 4 ms apart each way, so their exchanges are proofs. The third is far away, and only its link to the wrong clock is lopsided. The bound is 15 ms.

| history | verdicts at the end | stale reads at the near voter, and the far one |
|---|---|---|
| The clock steps 45 ms while the far voter is paused. Both near voters say that they are bad. The good one pauses, the far one wakes, and the good one wakes. | all three trusted | 27 of 31, and 31 of 31 |
| The clock drifts from 10 to 35 ms ahead. Nothing else happens. | all three trusted | 9 of 29, and 25 of 25 |

In the first, a proof that has not convicted counts only while its voter is heard. In the second, each near voter finds a majority nearer to itself, and counts on the other to give way.

### Smaller faults

- A good clock stays blamed. One voter pauses, a second's clock steps by a second, and that node is restarted with a right clock. With all three running, the innocent third still says that its clock is bad. The rule's page names this cost.
- `perch recover` during a dispute does recover, but waits 30 s for a ready node, and then fails.
- A stopped node that only the old side had added is told to start empty with today's cluster file, which does not list it.

## What held

| trial | result |
|---|---|
| Three random histories, 179 steps in all, one on 58f6fde. Voters were replaced while running, dead, paused or cut off. A minority was rolled back or emptied, with old or new files. All nodes were killed or stopped, and came back with a minority of old disks. Removed nodes were started again, also on old copies. | 42,362 writes and 55,343 reads, none wrong. No false alarm, and the cluster was ready after every step. |
| Ten upgrades from 4277865 under load, after a name was removed and added again: at a new address, twice, and with a voter and a reader on copies from before or between, at the upgrade or later. | No wrong answer. Nine served. The tenth had an old disk whose old file listed a voter that was removed since. It waited, and said to correct the file. |
| A backup of either release, restored onto a name that its cluster had removed. | It serves, and restarts. |
| An old sole voter with its old file and no cut, after 0, 12 and 20 s away. | It catches up, and gives no old value. |
| An old side of three voters and a reader meets the cluster. | All four refuse within 0.2 s. |
| The sides meet only through a reader of the true one, which the old side has removed. | The old side stops, and the true one serves. |
| A copy from before the upgrade, which has no secret, meets the cluster. | It stops after 2 s. |
| 27 kinds of request and `perch backup`, at a stopped node and at each node of a dispute. | All refused but `ROLE`. `--salvage` works in a dispute. |
| A dispute with an empty voter, a restart of all, a recovery, and the removals that the message names. | It lasts until the removals, and then the right value is served. |
| An altered voter and its copy among five, under load. A reader that has copied an altered voter. | Each ends with the right value. |
| Six rebuilds in turn, with 150,000 keys, under load. | No audit found a difference. |

## The tests that were replaced

Those that gave way to the rules on clocks are as strict. `misleadClock` only drains grants first, and its tests assert what they did.

Of those for removed names, signatures and disputes, the scenarios and the tests of real processes are as strict or stricter, with these exceptions:

| test | what is no longer demanded |
|---|---|
| `TestARestartWithAnOldFileDialsTheAddressInTheLog` | A node with an outdated address in its file reaches the peer. The upgrade steps say to correct the file. |
| The five tests in which an old disk yields to returned names | The same of a copy from before the upgrade. |
| `TestR14OldDisksWaitForANameThatTheyTakeForRemoved` | The wait, if this release removed the name. |
| `TestR15ACorrectedFileEndsALockOut`, `TestR15AnOldDiskDoesNotGoOnAloneWhileReturnedNamesCall` | That a corrected file works without a restart. |
| `TestR21AnOldDiskStopsBehindARelay` | That the nodes find the relay themselves, since the script sends the report. That hides the second fault above. |
| `TestR15AReportDoesNotBounceThroughARemovedRelay` | A bound on messages other than reports. |

`perch verify` now waits 1.25 s longer when it replaces a member, so that the nodes read the new name. No other change of a limit or a seed was seen.

## Not tried

TLS and stolen keys, forged messages, time daemons, readers' clocks, forced recoveries on old disks, folders of formats 3 and 4, and the loss of unsynced writes: a "power cut" here was SIGKILL.
Changes to the mutants' tables, and the deleted tests of former addresses and of the model of growth, were not read.
