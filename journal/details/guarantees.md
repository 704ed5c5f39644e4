# Details of guarantees

The rare cases, thresholds and reasons behind [the manual's page](../../docs/guarantees.md). They do not cover every feature. Where the two differ, the manual is right.

## What every promise assumes

| Assumption | If it fails |
|---|---|
| Nodes may crash, pause or be slow, and messages may be lost, late or repeated. But no node lies, and memory does not rot. | Nothing is promised. TLS keeps strangers off the peer port: see [security.md](../../docs/security.md). |
| At any time, only a minority of the voters' names has a second process. | Copies of a majority of the voters, or of a sole voter, are simply another cluster, and no node can tell which is the real one. Short of that, a node that is replaced under its name while it still runs gives no wrong answer (R4, R13), though the two may keep displacing each other. But its disk is then an old one. |
| Each monotonic clock's rate is within 9% of true time, which allows for chronyd's default `maxslewrate`. The clocks run while their node is paused or suspended. | A lease may outlast its grantors' memory of it, and a read may be stale. Do not restore a running virtual machine from a memory snapshot. |
| Two nodes' wall clocks differ by no more than the larger `max_clock_offset` in their two files, **only if both files set it**. | A read may be stale by as much as the excess. A node that finds its clock outside the bound says so and stops relying on it (R9); [some errors cannot be found](clocks.md#what-cannot-be-noticed). A node without the setting trusts no wall clock. |
| **Only with `clock_source = "daemon"`:** true time is within the error that a synchronised chronyd reports. | A read may be stale by as much as the excess. A daemon that stops or loses its sources costs only speed (R17); [some wrong reports cannot be found](clocks.md#what-cannot-be-noticed). |
| Most voters' wall clocks are right, **only for keys with lifetimes**. | Keys end early or late by the error of the median: see [expiry](commands.md#expiry). |
| **Only for a client that goes on with a transaction on a new connection,** as ioredis and node-redis do: its connection's name has the part `only-watched`. Otherwise, no crash, freeze or partition ends its connection inside a transaction, and in a handover or a stop its `EXEC` comes within 3 s of when its `WATCH` or `MULTI` was sent, and within 6 s of when the node began to wait. | The transaction runs without its watch, or step by step if ioredis sends its steps one at a time. Without the name, [no server can tell](clients.md#watched-transactions). |
| A disk keeps what it has synced, or is counted among the failures below. | Disks that ignore `fsync` all become old disks in one power cut. |

## What no system can avoid

The promises also assume these six things. In each, two histories look the same to every node, so no rule can be right in both.

1. **No `perch recover` commits on an old disk.** If one does, acknowledged writes may be lost. Its nodes see exactly what good disks would show, if the write had never been acknowledged.
   Some last step makes a recovery take effect, and the command can die just after it. So it may take effect although the command fails, like a write that times out.
2. **The voters of an earlier day do not all return with that day's disks and cluster files, unheard by later voters.** All that they can then read or hear is what the old cluster would after a power cut, and that must serve.
   They answer from old data [until they meet the real cluster](#an-old-disk-from-a-smaller-cluster).
3. **A restart of the majority waits for every voter,** and for a spare that the cluster file calls a voter. The silent one may hold a write's last copy, if another disk was rolled back, and the others would see the same.
   So with one voter of three down, a restart of another stops the cluster until an operator acts.
4. **One state against another has no provable winner.** If results differ and no majority agrees, swapping which side was altered changes no message. So neither side answers until [an operator chooses](operations.md#when-nodes-differ).
5. **A client that resends writes without a token meets none of the cases below.** Otherwise a write may apply twice. `ONCE` and the Go client need no such assumption. With [`perch edge`](clients.md#the-edge), it concerns only the edge's own process.

   | case | why no server can cover it |
   |---|---|
   | With its write in flight, its node crashes, or freezes for longer than 5 s or the client's own time-out, or its link to the node fails. In a stop, the write may have used 2.1 s of that time-out already. | The second copy has the same bytes as a new write. |
   | While its node stops or hands over, it stalls between two commands of a pipeline for over 3 s, or 2.1 s if the pipeline began meanwhile. [Known libraries](../closing-a-connection.md#clients-that-resend) have longer. | It has sent the same bytes as an idle client, which a stopping node must leave at some time. Only a reply that it did not ask for could warn it, and that crashes other clients. That the limit is so short is [an open bug](../bugs/one-rule-for-closing-costs-some-clients.md). |
   | A sentinel's answer takes over 1 s to reach it. | go-redis believes what it heard last, and no server sees when a client reads. |
   | Its connections lack the name `region=NAME`, it is neither go-redis nor node-redis, and it takes over 0.9 s to act on the news of a hand-back. | Until then it looks like a plain client, whose connection must stay open and whose writes must run at some time. |

6. **A clock that breaks its bound by under half a round trip may go unseen.** Good clocks on a lopsided link give the same exchanges. [Hot keys](clocks.md#what-cannot-be-noticed) has the effects.

Three of the manual's cases have more to them:

- **Wrong wall clocks.** After a jump, keys end at the pace of the leader's chore, and not all at once. A TTL that is set just as the clocks are put back may be too long by their error. So may one from a script whose text has no word about time, until the keys that had ended are cleared; such a script's stated deadline may end its key at once.
- **A stolen key.** For 5 s after it is cut off, a node that has missed the removal still gives the key its data. It goes on doing so if the thief was a voter that completes its old majority, or forges the voters' answers as their relay, and whenever it reaches a majority that has no leader.
- **A stalled pipeline.** Sending may go on for 5.2 s, or 9.5 s for writes. go-redis, node-redis and redis-py 6 must also be paused for 3 s. Replacing an edge allows a minute more.

### What other systems do

| Perch assumes | elsewhere |
|---|---|
| Most voters' disks are not rolled back together | After an [etcd restore][etcd-recovery], clients may see the revision go back. |
| A node on an old disk has today's cluster file | etcd [strongly discourages][etcd-recovery] `--force-new-cluster`, since old members may be alive. |
| No host hides a pause | CockroachDB can [read stale data after vMotion][crdb-clocks], and has [`--clock-device`][crdb-device] for that. |
| Most voters' wall clocks are right | At Redis, keys end at once if its clock jumps. |
| A region's links do not all lean one way | CockroachDB too [relies on its bound][crdb-clocks] for reads. |
| Nobody alters a value on disk together with its checksums | etcd [compares hashes][etcd-corruption] at a start or periodically, if told to. |
| A client that talks to a node directly does not resend a write | So it does at Redis 7: frozen for 6 s, it ran one `INCR` of go-redis twice. |
| A pop's client, and its node or edge, live until the reply is read | So it is at Redis, whose `BLMOVE` exists for that. |
| A library that loses a watch unnoticed returns within 2 minutes | At Redis it runs unwatched after any reconnect. |
| A client that resends has the time-out that Perch takes it to have | Redis runs both copies of any pipeline that outlasts its client. |
| A client reads the replies to its writes | Redis closes a client at its `client-output-buffer-limit`, if one is set. |
| The backups' location returns before every voter's disk is full | PostgreSQL [stops][postgres-archive] in place of that. |
| No other program fills a node's disk | CockroachDB [shuts down][crdb-ballast], and keeps a ballast file for the restart. |
| No node goes back to an older release | CockroachDB [cannot go back][crdb-upgrade] once an upgrade is finalized. |
| A stolen key meets no node that has missed its removal | etcd's peers [check a revocation list][etcd-crl], which each must be given. |
| No user fills the disks | etcd's [quota][etcd-quota] also limits the whole cluster. |
| A stock client's cache may lag | That is [Redis's own scheme][redis-tracking]. |
| Nothing relies on the count that `PUBLISH` replies | Redis Cluster [counts one node][redis-publish] too. |

[etcd-recovery]: https://etcd.io/docs/v3.5/op-guide/recovery/
[etcd-corruption]: https://etcd.io/docs/v3.5/op-guide/data_corruption/
[etcd-crl]: https://github.com/etcd-io/etcd/issues/8262
[etcd-quota]: https://etcd.io/docs/v3.1/op-guide/maintenance/
[crdb-clocks]: https://github.com/cockroachdb/docs/pull/20875/files
[crdb-device]: https://github.com/cockroachdb/cockroach/pull/47379
[crdb-ballast]: https://cockroachlabs.com/docs/stable/cockroach-debug-ballast
[crdb-upgrade]: https://www.cockroachlabs.com/docs/cockroachcloud/upgrade-to-v20.1
[postgres-archive]: https://postgrespro.com/list/id/AANLkTi=DHscwip3JhGOSPBA9H_VcqHHFjdJy5Bomj2Tv@mail.gmail.com
[redis-tracking]: https://redis.io/docs/latest/develop/clients/client-side-caching
[redis-publish]: https://redis.io/docs/latest/commands/publish

## The five promises

| | Promise | It needs | Beyond that |
|---|---|---|---|
| 1 | An acknowledged write survives the crash of any minority of voters, a whole region included. | At any time, a minority at most has a lost, damaged or old disk. It also survives a crash or power cut of **all** nodes. | The cluster waits and says why: see below. |
| 2 | All replicas apply writes in one order, with no gap or fork: see [below](../../docs/guarantees.md#what-the-one-order-promises). | The same. No clock and no timing matters. | Only a forced recovery can end a part of the log. |
| 3 | Every read reflects all writes acknowledged before it began. | The same, and the clocks above. | A node that cannot prove that it is current answers `NOLEASE`. |
| 4 | A cut-off or paused replica refuses reads once its lease lapses. It is never stale. | The clocks above. It holds for requests that queued during a pause. | A read that began to wait under the lease may still be answered, and rightly, after it lapses. |
| 5 | Writes resume within 1 s of the leader pausing. | A healthy majority that is not overloaded, and round trips of up to about 300 ms, as in the `kestrel` and `wide` geographies of `perch dev`. | Writes resume later. Meanwhile they get `TRYAGAIN` or `UNKNOWN`. |

Promise 5 holds for each of many leaders that pause in turn.
The [known issues](../../README.md#known-issues) list the cases in which it is missed, most of them where UDP is blocked or with a second fault.
A node takes [4 to 14 s or more](../thresholds.md#detours-r11) to go round a link that is too narrow for the log. Other nodes' writes stall once, for up to about 1.3 s.
A node holds no lease if its round trips to the voters are 500 ms longer than theirs to a majority, or are over 440 ms and [would make a takeover last over 1 s](../bugs/slow-backup-takes-over.md#a-voter-that-is-steadily-far). Its reads then go to another node.

Promises 3 and 4 cover the reads that reach Perch, and not those that a stock client answers from [its own cache](commands.md#notifications).

## What `ONCE` promises

A write that got `UNKNOWN`, or no answer, may take effect later, so repeat it only under `ONCE`. A *copy* is one sending of a write under its token or its number in a session, to any node. R16 and R27 are the rules behind this.

| The client | The write takes effect at most once | It assumes |
|---|---|---|
| Perch's Go client, `perch edge` for the copies that it sends, or any client that sends `ONCE token TICK n command…` with the same `n` on every copy | **Always.** Nodes, the network and the client itself may delay any copy for any time. | No clock and no timing. |
| A stock client, which sends `ONCE token command…` | **If every copy reaches a node's machine within 2 minutes of the first being sent.** After that, nodes may be paused, cut off or behind for any time. | The leaders' monotonic clocks run at most an eleventh fast, which covers chronyd's default slew. |

A copy has reached a machine when that machine's kernel has all of it. So for a stock client, the 2 minutes include the time in its own queues, in a proxy other than `perch edge`,
and in TCP's retransmissions. Stop repeating a write a minute after its first copy, and reset a connection that you give up on (`SO_LINGER` of 0), or your
kernel may go on sending. A later copy counts as a new write. A node that wakes from a freeze of 30 s closes its clients' connections, to shut out what they could not send meanwhile.

Each copy that reaches the log gets one of these answers:

| Answer | When | The write |
|---|---|---|
| the first reply | The copy ran, or its token is known. A token is known for at least 2 minutes after it ran, and usually for about 160 s. | ran once |
| `REPLYLOST` | Its token is known, but the reply was long and its user had no room to keep it. The copy that ran got the whole reply. | ran once |
| `UNKNOWN too old` | Its token is not known, and it was too late: about 150 s after its stated tick, or without one about 10 s after it reached the node. A tick from the future gets this too, as does a number below its session's floor. | may have run through another copy; never through this one |
| `OOM` | Its token is not known, and its user's [share of the memory for tokens](commands.md#the-memory-for-tokens) is full. | has not run so far |

`TRYAGAIN` and `LOADING` speak only of the copy that got them. A node that was cut off or paused takes `ONCE` writes again as soon as it has caught up, on old connections and new.
A write that states tick n can no longer take effect once any node's `LASTTICK` is n + 30.

The Go client returns `ErrUnknown` after `REPLYLOST`, and after `UNKNOWN too old` if another copy may have run. If none can have, it starts over with a new number and tick.
A write that a forced recovery or a restore has lost has lost its token too, so a copy of it may run again.

## Disks

| What happens | What the node does |
|---|---|
| It starts with an empty disk, an old copy, or a torn tail. | It catches up before it votes, grants or answers (R13). The `serve` line is the same. |
| A checksum fails, at the start or later. | It [sets its data aside](operations.md#data-that-is-set-aside), starts again by itself and takes a snapshot from a peer. The only voter of a cluster keeps its data and stops. |
| A manifest or write-ahead log loses an end that was synced. | If writes are now missing from the middle of its history, that is damage, as above. If only the last are, it is an old disk. A node notices that if its log is older than its state, or than the count of batches in `data/SYNCED`. It then serves none of that log to peers, and if it is the only voter, it keeps its data and stops. `TestAFileThatLostItsSyncedEndGivesNoWrongAnswer` cuts and zeroes each such file. |
| Damage looks just like a write that a crash cut short. That is so in [the last batch of a write-ahead log](../bugs/damaged-log-passes-for-torn.md), and [rarely in a manifest](../bugs/key-makes-a-torn-manifest-damage.md). | It takes that for a lost end, as in the row above. Other voters make up for it. A sole voter syncs its count of batches too, so it always notices. |
| A block goes bad and nobody reads it. | A scrub reads every block at 8 MiB/s, at each start and then an hour after each pass. It goes on where the last run stopped. `perch_disk_scrubs_total` counts the passes. Each pass also [checks the manifests, and retires the write-ahead logs](../bugs/scrub-skips-the-manifest.md). |
| A read fails, as on a bad sector. | It says so and exits with status 1. If three runs fail on the same file, with no whole scrub in between, that is damage, as above. |
| The disk is nearly full. | It says so. Unless a majority of voters has room, all nodes [refuse writes that add data](operations.md#when-disks-fill-up), and go on with reads, deletions and expiry. |
| A write or an `fsync` fails, or the disk fills up all the same. | It says so and exits with status 1, without acknowledging what it could not save. Its data stays. |
| A snapshot breaks midway. | It goes on from there, if that peer is back within a minute. A crash of either node starts it anew. |
| A peer sends less than 32 MiB of a snapshot in 30 s, or then none of the log. | It starts anew with another peer, and is twice as patient. |
| It crashes while `perch init` is founding the cluster, however often. | It starts again, as a founder or as an empty node. |

Damage does not spread: a block is checked when it is read for a peer, and each message and each part of a snapshot has a
checksum of its own. The log is kept to about `--log-retention`, and for as long as the disk has room while a peer is taking a snapshot or catching up from one.
A [disk that is filling](operations.md#when-disks-fill-up) keeps less of that log, which serves only peers that fall behind. It is not the stream that clients read.

## Forming a cluster and changing its members

`perch init`, `perch restore` and `perch member` are safe to interrupt, to repeat and to run twice at once, with the same cluster file or another.

- An `init` or `restore` that reports success has formed a cluster with exactly its file's members and its backup.
- Until every node of the file has been founded, the cluster takes no write. Of two attempts that share a node, at most one ever does.
- `perch member` [leaves most voters in one of several regions](operations.md#lose-a-region) only with `--allow-region-majority`.
- Once the cluster has started, the log says who is a member, in which region, and who votes. A node's own file cannot change it.
- A removed name never returns. Once the removed names take 256 KiB, after some 20,000 removals, `perch member add` refuses, and you must restore a backup as a new cluster.
- An empty node has only its file to go by. If that names nodes of an old cluster that still runs, it may join that one. It refuses `init` and `restore` for 3 s after it has heard
  from any node of a cluster that has started, whether or not that cluster has a majority now. It listens for 1.5 s after its start before it obeys either, and the commands wait for that.
  But if it is cut off, so that no such node reaches it in time, and all the other nodes in the file are empty too, nothing can know that it was once a member.
  The caller may know the machine by another name. It must have the same cluster name and, with TLS, a certificate that the empty node trusts, and it must trust that node's.

`TestOperatorSeeds` in `internal/lab/sim` runs the commands' real code in all those ways.

## When a majority has stopped

An old disk passes every checksum, so a voter that starts is vouched for by a majority that kept running. When there is no
such majority, **the cluster restarts only when every voter is up**, and one more than a majority has its data: 3 of 3, 4 of 5, 5 of 7 (R14).
The others may be empty. Until then it serves nothing, and `perch status` and `/readyz` name the voters that it is waiting for.

- This outvotes **any minority** of old, empty or damaged disks, however late any message is. [Nothing less could](#what-no-system-can-avoid).
- If a **majority of disks is rolled back together**, as by restoring snapshots of the machines, a write survives if any voter's disk still has it.
  One that only a reader still has may be lost, since a restart waits for no reader. When such a reader returns, it does not answer with the lost writes, and keeps them: see [Forks](#forks).
- `perch recover` goes on with a bare majority. **It may lose acknowledged writes**, if one of those disks is old. If none is, it loses nothing,
  however often it fails, is interrupted, is repeated or runs twice at once.
  A copy of the disk of a voter that goes on voting elsewhere is old, however fresh it was. So is the disk of a process that was replaced under its name.
  If a node that the command reaches knows of the replacement, the command names that voter and asks, and with `--yes` it fails. If none does, only you can know.
  It also cannot tell if the folder has no `PROCESSES` file and the replacement ran under 4277865 or earlier.
- A recovery that fails before its commit has overwritten nothing, so a later one on good disks loses nothing. One that fails after its seal must be run again, even if the absent voters return.
  A node [keeps in a file](operations.md#2-recover-with-a-bare-majority) each write that a recovery pushes out of its log.
- With good disks, `perch recover` goes on from any majority of the voters, whatever earlier recoveries did.
- A node that missed a recovery answers nothing from its old log once its lease has lapsed. If that log differs, or is too old to compare, it keeps its data until the cluster has served without it for 2 s. Then it sets the data aside and takes the cluster's.
  A log is too old to compare if it has also missed 64 changes of leader, or has not been used since 580e070.
- An old disk and a voter that was removed while it was down can pass for a majority, and `perch recover` cannot tell if it reaches no other node. Both sides then serve.
  When they meet, the side with the later members goes on if its majority is running. The other stops or waits until you empty it. So empty the folders of removed nodes.
- After a recovery on an old disk, the logs may really differ. If neither side then has a majority, the way on is [a backup from the folders](operations.md#3-restore-from-the-folders-that-are-left) of one side. The command says which side the cluster went on with, where the folders show it.
- **No node deletes data that it has set aside.**

### An old disk from a smaller cluster

An old disk names the voters of its own day. A copy from when there was one voter says that this voter needs nobody, although it is now one bad disk of three.
So a voter takes no part in a restart while a node that its cluster file calls a voter, and its disk does not, is silent. Nor does it once any peer has told it of chosen slots that no node in reach holds.

If its cluster file is as old as its disk, and it hears no later voter, it [must serve](#what-no-system-can-avoid). It then answers from old data, and takes writes that the others lack.
So keep `voter` true to the log in every node's file, and keep the file out of any snapshot of the data.

That ends when the forgetful voter first hears the real cluster, which shows it a change of members that it once signed (R21). Within a round trip or two, every node of its side stops for good and keeps its data. The limits are:

- If the old side has a majority of new voters, the evidence may be symmetrical. [Both sides then stop](../two-sides.md), until an operator keeps one.
- A side that has removed every node that it meets, and can check no signature, [goes on](../two-sides.md#what-stays).

The file is ignored where the old disks would have to be most of its voters, as when two voters are left and it still lists a third.
Such a file gives no warning of later voters that it lacks, and the old disks of removed voters that it lists count among the bad ones.
Old copies of most of the former voters are simply another cluster, so empty the folder of a node that you remove.

A side goes on if it has removed every node that it meets, and none of its voters can check a signature that it made in the real cluster. It hears only what a removed node's key could forge.

## Forks

Within the assumptions above, no two nodes differ. In case they do all the same, nodes compare what was chosen and what came of it (R21).

- **Another log** shows in the first message between two nodes that have both chosen the slot. From then on neither takes anything from the other. So a node that returns to a
  cluster whose majority was rolled back gets no lease, and cannot read its stream.
- **Another result from the same log** shows within a few round trips, since every renewal compares one. A running node may give wrong answers for that long. A node that starts is compared before it answers.
  The comparison covers the whole stream, also from before an upgrade, and every value that a write has stored since.
- A node that differs from a running majority of voters that agree [sets its data aside](operations.md#when-nodes-differ), and takes theirs. The others refuse clients until that majority has answered, which takes about a round trip.
- If results differ and no majority agrees, those nodes vote, but answer no client and give no snapshot. That lasts through silence and restarts, until an operator empties or removes one side. A forced recovery can also choose a side, so `perch recover` says so, and `--yes` is not enough.
- A voter that took a snapshot counts as one with its source, until an [audit](../../docs/protocol.md#noticing-a-fork) has confirmed its data. So a copy of a state that differs outvotes nobody.
  For an audit, every voter reads all its data once, on at most half a processor. A difference there counts like any other.

The check cannot tell who is right, only who is in the minority. It misses a value that was altered on a disk, with its checksums, until a write depends on it or an audit reads it.
If a node has missed over 64 changes of leader, logs are compared only at their changes of members. That node is compared in full once it has caught up by the log. If it needs a snapshot, it first sets a copy of its data aside.
One that has also missed 64 changes of members counts as forked, and sets its data aside.

## Overload

Too much load is refused or made to wait. It does not change an answer.

- Reads wait in their sockets, and connections take turns, so that leases and reports still get a processor.
- A read of more than 16 KiB gets `TRYAGAIN` if, on a crowded node, its connection has steadily been asking for more than it gets. A long pipeline or a deep
  window is not that. Smaller reads are never shed, nor are any once the socket's buffer is full, so a client should bound what it has in flight.
- An overloaded node without a lease passes on 16,384 small reads at once, and then 1,000 a second. The rest get `NOLEASE`.
- A write for which its node has no room waits for up to 1 s, in a line for its user. Then it gets `TRYAGAIN`, with the rest of its pipeline.
  A pipeline is not read meanwhile, so an untagged client that outruns the cluster is slowed by TCP, as at Redis.
- Once a write has waited in vain, tagged writes beyond what the cluster carries get `TRYAGAIN` on arrival, until the overload ends. The regions nearest the leader get most of those. A full node also refuses at once if it hears no majority, or has had nothing chosen for 1.5 s.
- Those waits and refusals, and those for a slow disk, spare a user whose load is under a quarter of the heaviest user's. Such a user is refused only at twice the usual bounds.
- No write passes a slow one. So the [work](commands.md#work) of a command is bounded, and costly ones, or those whose keys are on disk, wait before they enter the log.
  If one write needs over 900 ms of disk reads, all later writes wait for the rest. In simulation, 2,000 keys at 1,000 reads a second held up other users for 1.3 s.
- While most voters are overloaded with writes, the cluster goes at the pace of its slowest responder. It then keeps longer leases and is more patient with
  its leader, [within bounds](../takeovers-in-an-overload.md). A disk that fails then stalls writes for some seconds.
  **That has been missed:** with five voters on four busy cores, writes resumed [up to 2.2 s after the leader paused](../runs/outside-check-14.md#what-broke).
- Leases are also longer, by 0.3 s less the round trip to the farthest voter, for half a second after a user's first write of 4,000 keys or more, and while such writes run slowly for want of processors.
- A client that does not read is not read. Large replies are built a few at a time, and take memory only once it is counted. If a client's replies keep
  others waiting for memory for 250 ms, it is disconnected. That falls on the user with the most unread replies.
- Scans use at most a quarter of the cores, or one. Users and strangers each have [their shares](security.md#strangers).
- What a client holds is freed when it goes, even if its commands were blocked. A node learns that a closed client has gone by sending it a reply, so one or two of
  that connection's costly reads may still run.
- Buffers and the number of connections shrink with `--memory`. Clients get less than half of the limit on open files. A node does not start if that limit is below 512.
  Allow 1,500 files for each peer that may be cut off at once, or the node may notice a healed link up to 2 s later.
- `--memory` is kept by giving each part a share and leaving slack, not by the kernel, and Go's heap goes past its share when it is short of CPU. Starved, and with values
  of up to 1 MB, a node peaked at 503 MiB of 512, and at 2,095 of 2,400. So set a container's limit a tenth above `--memory`.
  The heap may always take 40 MiB more than its live data, so that a node with a backlog does not spend its time collecting garbage.

The journal has the measurements, of [reads](../overload.md) and of [writes](../waiting-for-room.md).

## The evidence

| What | Test |
|---|---|
| All five promises, on real processes under load, through crashes, pauses, network and disk faults and membership changes | `perch verify --duration 1h` |
| `ONCE` through a pause and a cut of minutes, and the order of pipelines, on real processes | `perch verify --long-faults 3m`: see [benchmarking.md](benchmarks.md#checking-whole-histories) |
| That its checker can fail | `TestRejects` in `internal/lab/history`, `TestEachBugBreaksItsPromise` in `internal/lab/verify` |
| Promises 1 to 4, on simulated time, with power loss and skewed clocks | `go test ./internal/lab/sim -run TestSeeds -seeds 100000 -timeout 0` |
| The promises as these pages state them, by a harness that shares no code with Perch | [`blackbox/`](../runs/outside-check.md) |
| Any minority of old or empty disks, through restarts and changes of members | `TestMinoritySeeds` and `go test ./internal/lab/sim -run TestR14` |
| A fork is noticed, and no healthy node is stopped | `go test ./internal/lab/sim -run TestR21`; every other simulated run fails if a node reports a difference |
| Old disks that go on alone; results that differ | `TestOldSideSeeds` and `TestDisputeSeeds` in `internal/lab/sim` |
| A restart waits for a voter or a spare, and says why | `TestCleanRestartBesideADeadVoterWaitsAndSaysWhy` and `TestR14RestartWaitsForASpareVoterAndSaysWhy` in `internal/lab/sim` |
| No stop, hand-back or cut makes a stock client repeat a write | `go test ./internal/lab/sim -run TestR22`; with real clients, `go test ./internal/lab/compat -run 'TestNoStopOrHandBack\|TestNoPartition\|TestNoLostMajority'` |
| A second process under a voter's name | `TestTwinSeeds` and `go test ./internal/lab/sim -run TestR4` |
| Recoveries that fail, overlap or use an old disk | `TestRecoverySeeds`, `TestSeedsThatRecoverFromAnyMajority`, `TestEpisodes` and `TestLossyRecoverySeeds` in `internal/lab/sim` |
| `ONCE`, with faults that outlast its tokens | `TestSeedsWithShortTicks` and `TestOnceOutlivesALongCut` in `internal/lab/sim` |
| Notifications | `go test ./internal/lab/sim -run TestR28`. `perch verify` and `blackbox` send none. |
| Faults that outlast every timer | `go test ./internal/lab/sim -run TestLongFaults -seeds 100 -longest 70m -timeout 0` |
| Promise 3, in every state of two small models | `go test ./spec` |
| Promise 2's order, for reads and scans | The audit of every simulated run (`prefix.go`); `TestNoWriteBecomesVisibleOutOfLogOrder` and `TestScansAgreeWithGet` in `internal/lab/sim` |
| Clocks that step, and files whose bounds differ | `go test ./internal/lab/sim -run TestR9`, and the random seeds |
| Promise 5 on real processes, whose TCP sees the distance | `go test ./internal/lab/takeover -v`; on an idle machine, add `-idle` to demand the 1 s. It is skipped where it may not make a network namespace and a tun device. |
| Time daemons that are poor, silent or wrong | `go test ./internal/lab/sim -run 'TestR17\|TestDaemonSeeds'`; with real chronyds, `go test ./internal/node -run RealDaemons`; on an idle machine, add `-idle` to compare real waits too |
| Promise 5 | `TestLeaderStops`, `TestLeadersPauseInTurn` and `TestProgressWhileFaultsLast` in `internal/lab/sim`; `perch bench --fault pause:leader:5s` |
| A power cut at any point of a save or a snapshot | `TestACrashAtAnyPointLosesNothingSaved` in `internal/data/store` |
| Damage is not sent to peers | `TestDamageIsNotPassedOn` in `internal/data/store` |
| A failed `fsync` | `perch verify --faults fail-sync` |
| Overload | `go test ./internal/lab/overload -run '^$' -bench . -benchtime 1x` |
| On real processes: crashes of all nodes, bad disks, snapshots, replacement, recovery, and the folders and backups of earlier releases | `go test ./internal/node` |

The fuzzers cover what comes from outside. The peers' goes as far as the decoded message, since peers are trusted not to lie.

```
go test ./internal/api/server    -run '^$' -fuzz FuzzClientInput -fuzztime 10m
go test ./internal/peer/transport -run '^$' -fuzz FuzzPeerInput   -fuzztime 10m
go test ./internal/peer/codec     -run '^$' -fuzz FuzzParse       -fuzztime 10m
go test ./internal/sys/config    -run '^$' -fuzz FuzzParse       -fuzztime 10m
```
