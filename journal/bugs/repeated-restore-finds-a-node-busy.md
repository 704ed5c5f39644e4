# A restore that was repeated at once could find a node still busy with the first

Status: fixed.

Found by a tester of the fix to restores, on real processes.

## How it showed

`perch restore` was interrupted, and run again at once, as the guide allows. It failed with "this node is already taking a snapshot or a backup". Nothing was harmed.

## What caused it

A node takes one backup at a time. It goes on with that of an interrupted command until it has read what was already sent, or for a minute if the command's machine has vanished.
The new command took its refusal for final.

## How it was fixed

The command says that it waits, and tries again every second, for up to 90 s (`stageWhenFree` in `internal/api/admin/restore.go`).
We did not have the node wait instead: two commands at once could each hold one voter, and wait for the other's.

## Which test shows it

`TestARepeatedRestoreWaitsForTheTransferOfAnInterruptedOne` in `internal/node`, on real processes. It holds a transfer open until the command has met it.

## What it cost

A restore onto a node that stays busy, as with a long snapshot, fails after 90 s and not at once.
