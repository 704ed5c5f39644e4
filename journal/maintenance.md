# Maintenance: drains, stops and starts

**Problem.** An operator could take a sick region out only by stopping it, or by an order to the roster. No exit code said whether a voter may stop.
`systemctl restart` returned at once, even on a broken file, so a serial run could stop every voter. The chart's budgets let all three voters be evicted.
One mistake is costly, since a restarted voter needs a majority that kept running (R13, R14).

All figures are from four cores of a busy machine.

## Where a drain is kept

| option | outcome |
|---|---|
| A file in the node's folder | It is lost with the disk, and a node that is down or deaf cannot be drained. |
| A change of roster | It would rewrite pins, and says nothing of leaders or masters. |
| A change of members | It raises the membership's version, so it needs everyone's receipts, signatures and a milestone. No vote changes. |
| **A mark on the member, set by a write of its own** | Chosen. Snapshots and restarts carry it, and no right answer rests on it: it only withholds grants. |

Only the last was built. The node treats the mark as a lasting trouble, so the hand-back of its lease and turn is the existing one. Voters also refuse its grants, since a sick node may be too far behind to see the mark.
It stays *ready*, like a node that is too far for a lease, so scans, backups and alerts needed no new case. Clients needed none either: they already ask a node in use about its lease each second.

A majority of the voters cannot be drained. An empty node joins only beside a peer with a lease, so such a cluster could not have replaced its one undrained voter.

In `perch dev`, with `ban:` pinned everywhere and eight callers of each kind:

| a write from us-east | ms |
|---|---|
| healthy | 170 to 293 |
| Asia 150 ms slower | 373 to 393 |
| the same, drained; the command took 6 s | 259 to 264 |

No request failed at either edge, of 4,152 writes and as many reads. No read failed through Sentinel.

**What is missed: Sentinel's writers.** A drain moves the master by R22, which holds writes for 2 s and two trips through the log. From Asia that is 3.3 s, and a write must be answered before a client's 3 s are up.
In five drains and five ends of one, go-redis without retries had 200 writes refused, with no effect: 2.5 for each caller and move. With its default retries, 2 of 80 callers' moves ended in an error. None applied twice.
A drained node could stay master, since writes need no lease. But then its clients would not have left a sick region.

## Whether a node can stop

The command decides, and not a node. So it works on nodes of a24aee12, and an upgrade is when it is most needed. It counts the replicas that would be left, all of whose nodes are ready and follow the leader,
and asks that one of them reach the rest without the target as a relay. One survey was [not enough](bugs/can-stop-says-yes-without-proof.md), so the nodes now pass a trial, for a removal and a promotion too.

- **Joined is not enough.** A restarted voter is no witness until its old grants have run out (R4).
- **A node that had been told to stop still said that it was ready,** for as long as it saw Sentinel's clients off: up to 17 s. It now says so at once. Nodes of a24aee12 do not, so wait for each stop to end.
- **It reserves nothing.** Two operators who ask together may both hear yes. A reservation in the log would need an expiry, and a way round it for emergencies.

Three voters and a reader ran under `perch verify --config` for 100 s. They were restarted in four rounds: from a24aee12 by `--can-stop` alone, by the readiness message alone, by both with a region drained, and by `--can-stop` with SIGKILL.
The command said no 570 times. There was one takeover, and no restart from disks. All 44,768 reads and 15,484 acknowledged writes were right. Another 1,073 requests failed. Its clients talk to the nodes directly, and those failures were not traced one by one. `TestARollingRestartKeepsTheMajority` has Go clients, and allows none.

## When a start has ended

"When the node is ready" alone would block the first start of a new cluster, and that of a node which `perch member add` has yet to add. So a start also ends after 5 s in either state.
It does not end for a member that reaches no majority, which is just when a script must not go on. There is no time limit, or systemd would kill a node in the middle of a large snapshot.
An empty node that hears nobody looks like one of a new cluster, so after a lost disk only `--can-stop` is sure.

For a reload, SIGHUP has no answer, and `Type=notify-reload` needs systemd 253 and carries no failure. A second process that checks the files cannot know what the running one would refuse, such as a first user.
The admin port needs a password. So the process has a private Unix socket, which also serves an image that has no `kill`.

The `.deb` ran on Debian 12 in an emulated machine, with three nodes, an edge and a checked counter:

| step | result |
|---|---|
| `dpkg -i` | `rmem_max` went from 212992 to 8388608. |
| `systemctl restart` of each node, twice | Each returned 0 with `/readyz` ready. No request failed. |
| `reload` and `restart` with a broken file | Both returned 1. After the reload the node still ran. |
| SIGUSR2 to the edge, then `reload` | The new process took it. |
| a removed node | It exits and stays stopped. Started by hand, it says why it does not serve. |
| `dpkg -r` | No process and no enabled unit was left, and the data was. |

## Evictions

A disruption budget counts the pods of one Kubernetes cluster, and a majority is counted over all regions. Making a pod's readiness stand for `--can-stop` would still let two regions evict in the same instant.
So no pod can be evicted unless it is listed, and an upgrade restarts none. A list of readers fails safe, where a count of voters would not once a reader was promoted or became a keeper.
The price is that draining a Kubernetes machine waits for someone to delete the pod.

Against the API server and controllers of 1.34, with three regions and pods marked ready:

| evictions that succeeded | before | now |
|---|---|---|
| of three voters | 3 | 0 |
| of a voter that is not ready | | 0 |
| of two listed readers | | 1 |

## Hot keys

`HOTKEYS` counts the samples that the planner has taken in the last 10 s. A read does what it did before: one roll and one load, which took 5.2 to 6.6 ns in `BenchmarkNote` before, and 6.1 to 6.6 after, in four runs of each. A sketch would have been exact about more keys, but is written by every read.
A cache's hits are sampled as random keys that it holds, which suits prefixes but would name wrong keys, so they are left out. A key needs three draws, or even traffic would list the lucky ones.
For 60,000 reads of one key it said 61,489.

## A link that drops only large packets

Two followers exchange only reports, which are small. [A tester](runs/outside-check-21.md#what-failed) dropped packets of over 900 bytes between them, `--can-stop` allowed the leader to stop, and writes stopped, in 8 of 13 tries.

| option | |
|---|---|
| Send padding between voters all the time | It would also warn in `perch status`. But it adds to an idle node's cost, and changes every simulated run. Not built. |
| Test a TCP connection of its own | The log goes by UDP where it can, so that would refuse links which lack only TCP, and pass some that fail only by UDP. Not built. |
| The router's probe of 512 KiB | A sound link of under 2 Mbit/s would fail it for ever. Not built. |
| **10 KiB on the log's lane, when the command asks** | Chosen. Earlier releases return such padding already. |

The command asks each voter to try its links, and then waits up to 2 s for the padding that the answer depends on. A link counts only if both ends have theirs back. On a detour, each end tries its first hop.

What is left: a voter of 0.10 or earlier cannot try its links, so a link between two of those is trusted. The middle hop of a detour with two relays is not tried, nor are the links to keepers.
The command also refuses where a reader would have carried the log round the bad link, once the nodes had noticed.
