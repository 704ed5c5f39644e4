# After a refused restore, a staged backup kept an emptied node out for two minutes

Status: fixed.

Found by a tester of the fix to restores, on real processes.

## How it showed

A restore's file named two emptied members of a cluster that was restarting. The first refused, and the operator let the old cluster go on. The first node rejoined at once.
The second said for 120 s that it was fetching a snapshot. No answer was wrong.

## What caused it

The backup is sent to all voters before any gets the order to start from it. It takes the place in which a snapshot would be staged, and only the order, another backup or two minutes freed that.
After the first node's refusal, the second got no order.

## How it was fixed

A node that wants a snapshot drops its staged backup (`fetch` in `internal/node/snapshots.go`). An empty node wants one only while a running cluster calls it, and then it would refuse the restore anyway.

## Which test shows it

`TestAStagedBackupDoesNotKeepANodeFromRejoining` in `internal/node`, on real processes. Without the fix, it gives up after a minute.

## What it cost

Nothing that we know of.
