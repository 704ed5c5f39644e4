# Founding a cluster, and joining the right one

## The problem

Reviewers of the first release showed three faults on real processes.

| What the operator did | What happened |
|---|---|
| Interrupted `perch init`, edited the file and ran it again. | It reported success. Two nodes kept the first file's members under the same cluster id, and skipped the writes of the three that they did not know. 300 of 500 acknowledged writes were missing there. |
| Emptied a node while one from before a restore was still running. | In 3 of 39 starts the node copied the old one, and joined the dead cluster. |
| Removed a name and added it again at a new address. | The others went on dialling the old address. If the add came at once, the empty node was made a voter on its predecessor's last report. |

Looking for relatives, we found five more. Each has a test that fails without its guard.

- Two inits whose files shared one node both formed clusters. Four founders of five are enough for a restart from disks, so the loser started without the shared node.
- `perch status`, `member` and `recover` mixed nodes of different ids, and took the members from a leftover node because its log was longer.
- An order to remove a node could wait in a paused leader's socket, and remove the node after it had been added again.
- A late copy of a process's first join took effect again once its name was removed and added. That reset its sequence number, and a late `INCR` applied twice.
- An interrupted `perch restore` could not be finished. The operator had to empty every node.

The common cause is that something was taken for an identity that is not one: an id without its members, a name without its incarnation, a caller without its cluster.

## What we chose

**The id names the charter.** A charter is the founders (name, region, address, vote) and the backup, if any. Half of the id is random, and half is a hash of
that half and the charter (`admin/charter.go`). A command goes on from a half-formed cluster only if the id names its own charter, and the node checks the same.

| Option | Why not |
|---|---|
| The command compares the members that nodes report. | It mends the script's case, but cannot tell one backup from another, or a restore from an init. |
| The id is a hash of the charter alone. | A cluster formed twice from one file would have the same id, and a leftover node would pass for a member. |
| Store the charter in each checkpoint and compare it in the handshake. | A new format, for what the id already carries in every message. |

The cost is that two attempts from one file get the same id once in 2^31, not once in 2^63.

**The first ballot waits for every founder**, readers too, to say that it has the id on disk (`replica/founding.go`). A node has one id, so of two clusters that
share a node at most one starts. We first thought that founding one node before the rest, as the first release did, only needed the nodes sorted by name. That orders
two commands only if their first nodes are the same, so it stays only to keep equal files from dividing the nodes. A second round of orders ("reserve", then "start")
would also work, but would trust the command to finish, and would need reservations that survive a crash.

With that rule a half-formed cluster has taken no write, so `init` and `restore` became one loop that founds whichever nodes are still empty. A restore founds its readers without data,
so that they hold the id. They take a snapshot from a nearby node afterwards.

**An empty node copies only a running cluster, from a node in its file.** Running means that one of its nodes holds a lease. If the file names nodes of two running
clusters, it waits. The file alone is not enough, since a leftover node may still be in it. The lease alone is not enough, since the old cluster may still have its majority.
To wait costs nothing: a disk that began empty counts toward no restart.

**Changes of members say what they were meant for.** A promotion needs a report from the incarnation that the log names. An order names the cluster and the version of the
membership that its command saw. A name's first join names that version too. Joins in old logs do not, and replay as they did.

**The file's address for a name is dropped when the log gives the name a new one.** We did not let the transport try both addresses. A file may lead through a proxy on purpose,
and our fault tests cut links in that way.

## Can a node skip a write that its origin acknowledges?

Whether a chosen write applies depends only on the first checkpoint and the log before it, and the origin decides by the same function. So it takes two different first checkpoints under
one id, which the charter rules out. The simulator now also compares, for every slot, whether each node carried it out.

A cluster that the first release has already forked stays so, and nothing detects it at run time. Its nodes list different `members` in `perch status --json`.

## Results

| | Before | After |
|---|---|---|
| Init again with an edited file | 300 of 500 writes missing | Refused, and no write is taken |
| Emptied beside a leftover node | 3 of 39 starts went wrong | 0 of 30 |
| A name added again at a new address | Still waiting after 45 s | A voter after 2 s |

[Operators in the simulator](operators-in-the-simulator.md) has the seeds.

## What we got wrong, and what is left

- Making empty nodes wait blunted a test of R14: its emptied voters no longer got a snapshot, so the mutant that lets them vote survived. A new scenario lets them copy a stale peer.
- A seed emptied a member and ran `perch init` with a file of that node and two spare ones. That forms a second cluster. No rule can stop it, since an empty node that is cut off knows nothing.
- A node that restarted with a file that still had a name's old address dialled that address. That has since been [mended](bugs/old-address-stops-majority.md).
