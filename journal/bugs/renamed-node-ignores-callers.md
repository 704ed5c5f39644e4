# A restore could take an emptied member, if the new file gave it another name

Status: fixed.

Found by a tester of the fix to restores, on real processes.

## How it showed

Of the voters a, b and c, c was emptied while the others served. A new cluster file had x, y and z, with z at c's addresses. `perch restore` succeeded in four runs of four.
Clients that came to c's address then read the backup's old value, and both clusters acknowledged writes. If the machine kept the name c, the restore was refused, as it should be.

## What caused it

[An empty node refuses while a started cluster calls it](restore-beside-a-cluster-without-leases.md), but it knew callers only by their reports. The handshake ends a connection that is meant for another name, so none arrived.
With TLS the caller hung up still earlier, on seeing z's certificate and before showing its own. The same blindness applied to a caller with another version of the peer format.

## How it was fixed

The transport tells the replica of each hello that it refuses, if that has this cluster's name (`NoteRefused`). For 3 s the caller then counts in `mayFound`, like one that reports.

With TLS, a dialler that reaches the wrong node of its own cluster now finishes the TLS handshake, says hello and hangs up. It sends nothing else. A hello is read only after its sender's certificate has been checked,
so a stranger cannot hold up a founding.

A hello now says whether its sender has yet to know of a ballot, and such a caller does not count. Otherwise an empty node with an old file would block a rightful `perch init`.
Earlier releases ignore the field, so the peer version is still 8.

## Which tests show it

`TestRestoreDoesNotTakeARenamedMachine` in `internal/node` runs real processes, with and without TLS. Both fail without the fix.
`TestRestoreDoesNotTakeANodeThatTurnsItsCallersAway` in `internal/lab/sim` has a mutant that forks. The simulator has no handshake, so its script reports the refused calls.

`TestAnEmptyNodeWithAnOldFileDoesNotHoldUpAnInit` and `TestOnlyAStartedNodeOfTheClusterCountsAsRefused`, with two mutants, show who must not count.

## What it cost, and what it leaves

A leftover node now also blocks the founding of a renamed machine, until 3 s after it is stopped. So does an empty node of an earlier release, without TLS. The refusal names them.
A dial that reaches the wrong node costs a whole TLS handshake.

A node under another cluster name or another certificate authority takes the old nodes for strangers, as it must, and obeys. So does a renamed one with TLS whose callers all run an earlier release, since they hang up unidentified.
