# A cluster file with voters that do not run holds up a restart

Status: partly fixed.

**How it showed.** In three runs of [the check from outside](outside-check-4.md), a cluster with good disks did not come back after its majority had restarted.
The nodes' files listed voters that had been removed, or were spares that had never been added. 580e070 came back. No answer was wrong, and each node named the voters that it waited for.

**Cause.** It is the price of [another fix](bug-one-voter-disk-forks-cluster.md). The file is a node's only sign that the cluster may have grown since its disk was copied.

**Fix.** The rule also waited where the old disks would have had to be half of the file's voters, which is beyond promise 1. It no longer does, unless that half is one disk.
So with three or five voters, one name too many in the file costs nothing. `TestR14RestartGoesOnBesideOneSpareVoter` in internal/sim fails without that.

**What is left.** The restart still waits if the file has two names too many, or lists a replaced voter in place of its successor. `TestR14RestartGoesOnBesideTwoSpareVoters` is expected to fail.

We see no safe way round that. Take three voters whose file lists two more, which are silent. The three see exactly the same if the cluster has grown to five, one of them has been down since before that,
and the other two are back on old disks. That is a minority of five, so the writes that only the silent two still have must survive. We kept the wait, since lost writes are worse.

**Cost.** Two old disks of four voters, or three of six, are no longer caught by the file. Neither is a minority.
