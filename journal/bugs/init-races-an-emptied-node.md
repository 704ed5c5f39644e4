# An init or a restore that raced an emptied node's start formed a second cluster

Status: fixed.

Found by a tester of the fix to restores, on real processes.

## How it showed

A voter of a healthy cluster was emptied and started, and `perch init` ran with a file that named only that node. It formed a cluster of one, which answered nil for a key that the others had.
That happened in 5 runs of 10 if the command was already waiting for the node, and in 4 of 10 if both started together, as from a script. From 0.3 s later, it happened in none of 20.

## What caused it

An empty node [refuses once a cluster has called it](restore-beside-a-cluster-without-leases.md). But peers dial it only every 100 ms, and it obeyed from its first instant.
The guarantees excused a node that "has only just started", though it needs only to wait.

## How it was fixed

For its first 1.5 s, an empty node answers an order to found a cluster with "try again" (`CheckListened` in `internal/replica/founding.go`). The commands already repeat such an order, and a staged backup stays.
That time covers a peer's next dial, and the handshakes at a round trip of 300 ms. We did not take 3 s, since every new cluster pays it.

A node that no peer reaches in that time is cut off, as far as it can tell. It still obeys, as [the guarantees](../../docs/guarantees.md) say.

## An attempt that fell short

At first, one node's "try again" hid another's refusal. The command repeated its order, and the node that had refused said only that it no longer had the backup.
Seeds 54, 158, 398 and 412 of `TestOperatorSeeds` showed that. A refusal now ends the command (`TestARefusalIsNotHiddenByANodeThatHasOnlyJustStarted`, with a mutant).

## Which tests show it

`TestFoundingDoesNotTakeANodeThatHasOnlyJustStarted` in `internal/lab/sim` forks without the fix, by either command, and has a mutant. `TestOperatorSeeds` no longer excuses an order to a node that has just started.

Two tests took the first answer to an order for final. `TestAnInterruptedRestoreIsFinishedOnlyByItself` now interrupts at the answer that follows the installation, as it meant to.
`TestARestoreOntoOneNodeIsFinishedOnlyByTheSameRestore` repeats its hand-made order while that has no effect.

## What it cost

A command that comes right after a start waits up to 1.5 s. That overlaps the waits of a new cluster: on loopback, starting three nodes and `perch init` took 2.2 s with and without the fix.
No message or format has changed.
