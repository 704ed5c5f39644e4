# Details of operations

The rare cases, thresholds and reasons behind [the manual's page](../../docs/operations.md). They do not cover every feature. Where the two differ, the manual is right.

## Network and hosts

**Open the peer port for UDP as well as TCP, in both directions.** Between regions, nodes send datagrams with parity, so a lost packet costs milliseconds and not a round trip.
Datagrams have at most 1,232 bytes. On Linux, a link that carries over 10 MB/s uses [8,266 bytes](../large-datagrams.md) if its MTU is 8,500 or more, which `perch_peer_large_datagrams` shows. They go to the address and port that TCP reached. Set `net.core.rmem_max` and `net.core.wmem_max` to 8388608, or a busy node loses packets.
Parity [costs traffic](../runs/earlier-figures.md#other-results-and-misses). `perch status` names a link that loses 2% or more, and the metrics are `perch_peer_loss_ratio`, `perch_peer_resent_datagrams_total` and `perch_peer_capacity_bytes`.

**Where UDP is blocked,** nodes use plain TCP, and go back by themselves. `perch status` says "UDP is blocked to or from NODE", and `perch_peer_udp_blocked` is 1. Each lost packet then holds up every write for a round trip.
A firewall that only limits UDP's rate looks like a narrow link, so block UDP there outright.
For TCP, allow both BBR and CUBIC ([figures](../tcp.md)): `modprobe tcp_bbr`, and `sysctl -w net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'`. Without BBR, a takeover over TCP can take over 1 s.
Each new connection to or from a far voter may first carry 2 to 5 MB of padding, which opens TCP's window.

**Host names.** If DNS fails or takes over 100 ms, nodes, the `perch` commands and the Go client use its last answer. They follow a changed address at their next dial.
A new process has no last answer. A command or a client waits up to 12 s for one, and a node calls back the peers that call it. So a restart of all nodes needs DNS.

**Load balancers** should send clients to nodes whose `/readyz` answers 200. `/healthz` says only that the process runs:
restart a node on that, never on `/readyz`. A node that has just started is ready long before its data is in memory, at about a
million keys a second; under heavy load, give it traffic only once `INFO` says `perch_warming:0`, as the Go client does.

**A node on a noisy host sits out**, since every write would wait for its freezes. `/readyz` then says that it has been freezing far more
often than its neighbours. It still votes and takes writes, and passes reads next door at several times the cost, so send its clients elsewhere:
the Go client does, within a second. It is back at most 75 s after its last freeze, and at once if a neighbour fails. If it keeps happening, move it.
Any gap in which it hears nobody counts as a freeze, so a short outage of the network may send it out again.
A node that has taken a snapshot sits out likewise, until that is in memory.
A node that is alone in its region never sits out, nor does most of a region, so leave each region room to do without one node.

## Clocks

Leases need only that clocks run at about the same rate, but [keys expire](commands.md#expiry) by wall clocks.
With no bound on those, a read [waits for all of any write to its key](clocks.md) that is in flight. There are two ways to give one:

| in the cluster file | you promise | a read waits for up to |
|---|---|---|
| `clock_source = "daemon"` | that each machine's chronyd is right about its own error | twice that error |
| `max_clock_offset = "50ms"` | that no two nodes' wall clocks differ by more. For clocks that are each within 50 ms of true time, set `"100ms"`. | that long |

Prefer the daemon. Its bound is usually far smaller, and when it fails, the node stops trusting its clock instead of breaking your promise.
Either setting is safe to [change by a rolling restart](clocks.md#changing-the-bound). If a promise is broken, a read [can be stale](clocks.md#what-cannot-be-noticed) until the node notices.

A node asks chronyd for the figures of `chronyc tracking` at `127.0.0.1:323`, where chronyd answers any local user by default. For another loopback address, set `clock_daemon = "127.0.0.1:11323"`,
at the top of the file or in a `[[node]]` table. Use a port that only root can open, unless you trust every local user. A container needs the host's network, or a `chronyd -x` of its own.
Other time daemons are not supported.

The error is mostly half the round trip to a reference clock. So a public NTP pool gives 5 to 50 ms, and a GPS-backed source in the same data centre gives well under 1 ms. For a tight bound, use this `chrony.conf`:

```
# Near sources, polled every second. Clouds have their own, such as 169.254.169.123 on AWS.
server ntp1.dc.example.net iburst minpoll 0 maxpoll 0
server ntp2.dc.example.net iburst minpoll 0 maxpoll 0
server ntp3.dc.example.net iburst minpoll 0 maxpoll 0
# Or a PTP clock. State its own error, as twice that, in delay: chronyd cannot know it.
# refclock PHC /dev/ptp0 poll 0 delay 0.0002

makestep 0.1 3      # step at boot, and only slew after that
maxslewrate 250     # optional, in ppm. A faster slew makes reads wait longer. Never exceed the default, 83,333.
driftfile /var/lib/chrony/chrony.drift
```

- All regions' sources must keep the same time. Do not mix sources that smear leap seconds with those that do not.
- Do not let a chronyd that serves others fall back on `local`. Its clients cannot tell, and would report a small error about the wrong time.
- Let nothing but chronyd set the clock. Turn off a hypervisor's time synchronisation.

`perch status` shows each node's error, and the longest that it makes a read wait, under `CLOCK` and `READ WAIT`.
`INFO` has the same as `perch_clock_source`, `perch_clock_bound_us`, `perch_clock_read_wait_us` and `perch_clock_fault`. The metrics are `perch_clock_bounded`,
`perch_clock_error_seconds` and `perch_clock_read_wait_seconds`.

| to see | `perch status`, `INFO` and metrics |
|---|---|
| whether writes go on if this node stops | `held/timed` under `LEASE`; `perch_lease_timed` |
| whether the leader offers them | `perch_horizon_us`, `perch_horizon_seconds`: zero if not |
| how long this node can hear nothing before its reads wait | `perch_horizon_lead_us`, `perch_horizon_lead_seconds` |
| how long they have waited | `perch_horizon_wait_us`, `perch_horizon_wait_seconds_total` |
| how often that made it go back to a plain lease | `perch_horizon_fallbacks`, `perch_horizon_fallbacks_total`. If that rises, look at its links and at the voters. |

## Size

Notifications take up to 128 MiB when used, and large writes on their way up to 32 MiB beyond `--memory`. `perch_table_bytes` and `perch_table_complete` show whether the data fits.
The disk needs three times the data because a node that takes a snapshot holds two copies while it compacts. Under eight cores, compaction can fall behind the heaviest writes.

With shares, a write that is far from the leader and reads over 20 MiB may get `TRYAGAIN` first. Once one share's disks are full, writes to the others go on, slowly, until half of the full disks' headroom is gone.
During a backup, two keepers of each key keep the values that are overwritten, and the second takes over if the first fails.

## Watch

Each admin port serves the status page at `/`, for any user who may monitor. `perch status` prints the same, and says why
a node that is not ready waits.

The page shows every node in the cluster file of the node that serves it. Its latencies run from a command's arrival to its reply, and
leave out failures. Under `perch dev` it also has buttons that send traffic, and pause or cut off a node.

Until the first login an edge cannot ask for a lease, so any node's answer makes its `/readyz` 200.
`HOTKEYS` gives a key of 96 bytes or more as a `prefix`. `slowlog-log-writes-slower-than` sets the slow log's threshold for writes alone.

Logs go to standard error, as `key=value` or, with `--log-format json`, as JSON. Each operator's order is logged with its user.
A node never waits for its log's output. Once 1 MiB of lines is waiting, or if a write fails, it drops lines and counts them in `perch_log_lines_dropped_total`.
But a node that panics while that pipe is full hangs, and does not exit. `perch serve` ignores SIGPIPE and SIGTTOU.

## Restart and upgrade

**If a voter is down, or has lost its data, deal with that first:** see [Before you restart another voter](#before-you-restart-another-voter). Then, for each node in turn:

1. Send it SIGTERM. It sends its [Sentinel clients](clients.md#how-sentinel-mode-works) elsewhere, answers what its clients have sent, closes their connections, and hands over its lease and leadership.
   That takes 2 to 5 s if a stock client has written lately. It also waits for a running compaction. Allow it 60 s before you kill it, as the systemd unit does.
2. Start it, and wait until `perch status` or its `/readyz` says that it is ready. A voter is ready about 3 s after its start, or after it has caught up.

If applications use Sentinel, finish with [`perch master home`](#send-sentinel-clients-home).

**After a crash under heavy writes,** a node logs "redoing the last writes from the log", and answers on no port for some seconds. Above about 50,000 changes a second it gathers changes in memory before it saves them,
so it may have 2.4 million small writes to run again. If it logs "the last writes had other results than before the crash", suspect its memory or disk, and see [When nodes differ](#when-nodes-differ).
A start also loads every `ONCE` token first: [about 5 s for 35 million](../tokens.md#measurements).

A change to the cluster file, other than of users, takes effect at each node when that restarts. Only [adding and removing nodes](#replace-a-node) needs no restart.

**To upgrade,** follow [CHANGELOG.md](../../CHANGELOG.md#upgrade-from-05-or-earlier). `perch version` prints the versions of the formats. A node refuses a data folder or a backup that is newer than it knows, and
leaves it untouched. Nodes with no peer format in common refuse each other, which is why the upgrade from 4277865 stops the whole cluster. [Later upgrades roll](../../docs/operations.md#restart-and-upgrade).
Of a node left on the other format, `perch status` says only that it hears too few voters. Its log says which node to upgrade.

A node that is added during a drain is not drained. An edge that reaches only drained nodes ends a blocking `XREAD` with `NOLEASE` after 3 s.
An edge that is being replaced closes each connection that has been silent for 5 s, and its successor refuses a SIGUSR2 until it has exited.

### Send Sentinel clients home

While a region's master is away, another node stands in. It hands the region back by itself 2 s after the region's node serves again, unless a connection without `region=NAME` in its name has written there.
It then logs "this node still stands in for a region whose own node is back", and those writes take a detour until you run:

```sh
perch master show --config cluster.toml    # each region's master, and why a stand-in keeps a region
perch master home --config cluster.toml
```

`home` needs every node with a sentinel port to be serving, and gives up after 45 s with the reason. It [delays some writes](clients.md#what-to-expect).

## Replace a node

**If its process is certainly gone**, because you stopped it or the machine is destroyed, start a node of the same name, with
an empty folder if the data is lost. It fetches a snapshot from a node in its cluster file, once a majority of voters is running. It then catches up and votes again. Do not run `perch init`. A node that
finds its own data damaged does this by itself, and [sets the old data aside](#data-that-is-set-aside).

**To move a node,** keep its name and its folder. Peers learn a new address only when they restart, so keep to this order, and wait for each node to be ready:

1. Change its addresses in every cluster file. With TLS, run `perch certs --config cluster.toml --renew`, and copy that node's files to its new machine.
2. Restart one other voter. That reaches the node through its peers until it has moved.
3. Stop the node, move its folder, and start it at the new address.
4. Restart the remaining nodes, one at a time.

**If the machine may still be running**, or may come back, use a new name. Two processes under one name keep displacing each
other. That gives no wrong answer, but the name is of little use as a voter meanwhile.

```sh
perch member remove use-1 --config cluster.toml
# In the cluster file, replace use-1's table with one for use-2, and copy the file to every node.
perch certs --config cluster.toml               # makes only the missing certificate
# Deploy and start use-2 on the new machine, as above. Do not run perch init.
perch member add use-2 --config cluster.toml    # returns once it has caught up and votes
```

`perch member remove` first sends a Sentinel master's clients elsewhere, as a stop does. It keeps trying for 30 s while there is no leader, or too few voters would be left running. It succeeds once the voters have saved the removal, so keep the node's folder until then. If it fails or is interrupted, repeat it until it succeeds or says "is not a member".
The node stops when it hears of its removal, and the others [shut its name out](security.md#a-removed-nodes-key). Stop its service, and empty its folder.

**A removed name never returns.** `perch member add` refuses it. To use the machine or its addresses again, give it a new name, a certificate for that name and an empty folder.

**Give every node the new file at once,** also after `perch member promote`. Running nodes learn of the change from the log, and need no restart. But the file matters when they next start:

- A node tells by the file's voters that its disk is [from before the cluster grew](guarantees.md#an-old-disk-from-a-smaller-cluster).
- If the file has a voter that is yet to be added, a restart of the majority waits for it. `perch status` warns beforehand, and names the nodes with such a file.
  If a node is already waiting, start that spare with an empty folder, or correct the file and restart the node.
- A node dials the address in its file, even if that is out of date. `perch status` names such a node.

**Remove dead voters before you add several new ones.** While a voter is down, one new node can be promoted. A second waits until that voter is running or removed, and `perch member` says so.
After a change of leader or a restart, the first may have to wait too.
To replace several dead voters, remove one and add one in turn. If a promotion waits for a removal that is refused for [leaving most voters in one region](#lose-a-region), pass `--allow-region-majority` to the removal, and then add the new voter at once.

## Lose a region

Do nothing. While a majority of voters is up, writes stall for about the length of a lease and go on, and no acknowledged write is
lost. Nodes that are cut off refuse reads rather than answer with old data. Clients in the region need another region's
addresses, which `perch edge`, the Go client and Sentinel clients fall back to by themselves. When the region returns, start its nodes on their folders, and they catch up.
If applications use Sentinel, then run [`perch master home`](#send-sentinel-clients-home).

If it will be gone for long, [replace its voter](#replace-a-node) under a new name, **in a region that has no voter**, so that the cluster can afford another loss.
With two of three voters in one region, that region can acknowledge writes by itself, and they are lost with it. So `perch member` refuses a change that leaves
most voters in one of several regions, unless you pass `--allow-region-majority`. `perch status` warns for as long as the loss of one region would stop the cluster.

### Before you restart another voter

With three voters and one down or empty, a restart of either of the others **stops the cluster**, even if it is a clean one. So does any restart that leaves
no majority running while some voter is away. `perch status` says `do not restart it` beside each such voter, and one that is stopped anyway logs an error.

1. If you can, get the missing voter running, and wait until it is ready.
2. Otherwise run `perch member remove` on it, and take it out of every node's cluster file. Two voters stop while either restarts, but then go on by themselves.
   Add a third as soon as you can.

If it has already happened, see the next section. With good disks nothing is lost.

## Lose the majority

Without a majority of voters, the cluster refuses reads and writes. If they were only paused or cut off, it goes on when they return.

If they **restarted**, it needs **every voter**, since an absent one [may have the last good copy of a write](guarantees.md#when-a-majority-has-stopped).
A few of them may be empty, as the table shows. So after a power cut of all nodes, one machine that stays dead keeps the whole cluster waiting until you act. So does
a voter that is far behind, until it has its snapshot.

| voters | keeps running with | restarts by itself with | `perch recover` needs |
|---|---|---|---|
| 3 | 2 | all 3, with their data | 2 |
| 5 | 3 | all 5, and 4 with their data | 3 |
| 7 | 4 | all 7, and 5 with their data | 4 |

If a voter lacks its data because it has set that aside as damaged, a majority with their data is enough.

`perch status` and `/readyz` name the voters that the cluster waits for. Take the first of these three ways that is open to you. Empty no folder meanwhile.

### 1. Start the voters

Start every voter on its own data folder, with its usual `perch serve` line. Do not run `perch init`. The cluster then serves again by itself, with every acknowledged write.

- If one voter of five, or two of seven, have lost their disks for good, start those with empty folders, on other machines if need be.
- If a voter comes back at another address, give the new cluster file to every voter, and restart those that are running. Until then they cannot reach it.
  With TLS, first run `perch certs --config cluster.toml --renew`, and copy that node's files to it.
- If a node says that its cluster file has voters that its data does not, start those. If they were removed or never added, correct the file and restart that node.
- If a node says that a recovery has sealed it, go on with the next way.

### 2. Recover with a bare majority

This loses nothing if the disks are as the nodes left them. **If one is an old copy, or has lost synced writes, acknowledged writes may be lost,** even if the command then fails.

1. If a disk may be old, copy the folders of the stopped voters before you start them.
2. If you use a copy of a voter's disk, first turn its machine off. Never use the folder of a node that you have replaced under its name. Such disks are old, and the log can fork.
3. Start all the voters and readers that you can, each on its own folder. More than half of the voters must have their data.
4. Run `perch recover --config cluster.toml`. It lists the voters that take part and asks. Nothing changes until you answer yes.
5. It prints its steps: Sealing, Bringing the whole log, Committing, Starting. **Once it has printed "Sealing", run it again until it says "The cluster has recovered", even if the absent voters come back.**
   Sealed nodes refuse clients and join no restart. If it says that there is nothing to recover, the cluster has a leader.
6. Start the absent voters when you can, or [replace them](#replace-a-node). Until then, [restart no other voter](#before-you-restart-another-voter).
7. Look for a file `data/DISPLACED` in each node's `--data` folder, also after an absent node has returned. It lists the writes that the recovery pushed out of that node's log, one on each line, without `ONCE` and its token.
   If all disks were good, none of them was lost after being acknowledged. Otherwise compare them with `XRANGE perch:log`, and repeat those that you need. You may remove the file at any time.

The command is safe to interrupt, to repeat and to run twice at once. An attempt that fails before "Committing" has overwritten nothing. It asks again if the voters that take part change.
It has no deadline while data moves. After 30 s without progress it gives up, and says why:

| it says | do this, and run it again |
|---|---|
| It needs a majority of the voters running with their data. | Start more of them. Mend the network of one that is "out of touch with the others". Otherwise take the third way. |
| A node has writes that the others lack. | Mend the network. If you stop that node instead, the recovery goes on without those writes. |
| A voter's disk has saved nothing for seconds, or a voter cannot fetch the log. | Mend its disk or its links. If the rest are a majority, you may stop it instead, and go on without what only it has. |
| Two nodes have chosen different logs. | An old disk has been used. Stop the nodes of the side that you do not want, or take the third way. |
| The cluster had a leader, and has lost its majority again. | Look at `perch status`. |

A restart or a recovery goes round one bad link, but [a second can stall it](../bugs/restart-stalls-on-one-bad-link.md) until you mend the network.

Some signs of an old or altered disk make the command warn before it asks, and with `--yes` it then fails. Answer yes only if you accept the loss. Not every old disk shows a sign.

| warning | what to do instead |
|---|---|
| A voter's log has lost writes that were synced. | Start the other voters with their data. |
| Another process has run under a voter's name, and its folder does not remember it. | Stop this node, and start it on that process's folder. Otherwise make sure that the process has ended for good. A damaged or missing `data/PROCESSES` gives this warning too. |
| A node's log is from another recovery, which may be the later one. | Start that side's voters, or take the third way. |
| A voter's data differs from another's. One that is far behind would take the other side's data. | [Choose a side](#when-nodes-differ) first, or take the third way with the folder that you trust. |

A voter that missed the recovery rejoins by itself. If its chosen log differs from the cluster's, or is too old to compare, it first [sets its data aside](#data-that-is-set-aside).
If it keeps saying that a forced recovery has separated it from a side that serves, stop it, move its folder away, and start it empty.

### 3. Restore from the folders that are left

With fewer disks than a majority, the latest writes may be missing.

1. Stop the survivors, and copy their data folders, readers' included, to one machine.
2. Run [`perch backup folder FOLDER... FILE`](#data-that-is-set-aside) on all of them **together**. The one with the highest position may be a leader that was cut off, and lack acknowledged writes that another has.
3. [Restore](#back-up-and-restore) that backup, or your last regular one, into a new cluster, while the survivors are stopped.

`perch backup --config cluster.toml --salvage FILE` makes a backup without a stop, from the running node that has saved the most. It leaves out writes that are only in a log, and passes over nodes that a forced recovery went on without.
If the nodes do not show which side of a recovery served last, it refuses: use their folders, or copy each with `--node`.

## Data that is set aside

A node stops using its data if that is damaged, if a forced recovery went on without it, or if it [differs from a majority's](#when-nodes-differ). It moves the data to `damaged/` inside its `--data`
folder, then to `damaged.2/` and so on, and starts again empty. **It never deletes these folders**, since one may hold the last copy of a write.
If the disk fills up, the node stops with a message that names them. So leave room for a second copy of the data.

`perch status` lists the folders with their sizes and reasons. So does the node's log at each start. The metrics are `perch_set_aside_folders` and
`perch_set_aside_bytes`.

If the cluster is healthy and you miss no writes, remove the folder with `rm -r`. The node can keep running. Otherwise:

```sh
perch backup folder /var/lib/perch/damaged rescued.perch   # or a stopped node's --data folder
perch restore --config scratch-cluster.toml rescued.perch  # into new, empty nodes; one is enough
```

Then compare the two clusters, for example with `XRANGE perch:log`, and copy over what was lost.

- The command needs no running node, and does not change the data. It works beside the backup file, which may be on another disk.
- The backup has every write that the node held, in its saved state or only in its log. The last few may never have been acknowledged.
- Given several folders, it takes the latest saved state, and for each later slot the entry that a new leader would. From the good disks of any majority of the voters,
  that is every acknowledged write, also if some of them missed a `perch recover` or took part in one that failed.
  If a recovery by an earlier release failed on an old disk, the backup puts back the writes that it missed, unless it had [found other writes for their slots](../bugs/failed-recovery-on-an-old-disk.md#what-remains).
- After a recovery on an old disk, the folders' logs may differ. The command then refuses, and names the folders with the log that the cluster went on with. Run it again on those,
  and restore that backup even if its position is lower. Keep a backup of the others: it has the writes that the recovery lost. If the folders do not show which side served last, it says so, and you must compare the two. The same goes for logs that are
  [too old to compare](guarantees.md#when-a-majority-has-stopped).
- If a log is damaged, or has lost writes that were synced, the command refuses. If the folder is a copy, copy it again. Otherwise `--skip-log` goes on without
  what that log has lost, and says so. After a crash under heavy load that can be millions of writes. The other folders' logs are still used. If a saved state is damaged, leave that folder out.
- A log that has lost only its newest writes [can look like that of a node which crashed a moment earlier](../bugs/backup-folder-hides-cut-log.md), and the command then says nothing. So name the folders of all the nodes that are left.

## When disks fill up

Each node wants some of its disk free, its *headroom*: 256 MiB, plus up to 1 GiB by its memory, plus a tenth of its data, but at most a third of the disk.
What other programs take does not count as part of the disk, though they cannot bring the headroom below 128 MiB. With less free, `perch status` says that the disk is nearly full.
The metrics are `perch_disk_free_bytes` and `perch_disk_headroom_bytes`.

**While a majority of voters is running and has room,** writes go on. A node without room then runs out, and exits with status 1. Give it more space and start it again.

**Otherwise every node refuses writes that may add data,** with `OOM`, and `perch_disks_full` is 1. A write under `ONCE` gets `TRYAGAIN` with the same text. Reads and expiry go on. So do `DEL`, `UNLINK`, `GETDEL`, `DELIFEQ`,
`HDEL`, `SREM`, the `EXPIRE` commands, `FLUSHALL`, and transactions of those. Delete keys, remove [data that is set aside](#data-that-is-set-aside), or enlarge the disks. Nodes compact deleted data away by themselves, and writes then resume.

- Each node then takes about 2 MiB of commands a second from its heavy users, and the rest get `TRYAGAIN`. On a small disk with under 512 MiB free, changes to large values may always be slowed so, and other writes to about 16 MiB a second.
- Deleting keys does not shrink the log or the stream, so those give way by themselves. With under twice its headroom free, a node keeps its log to an eighth of the space that other programs leave.
- The stream gives way only once the full disks alone leave no majority with room, so never because a voter is away. Even then it does so only if the leader's disk could not hold
  `log_max_size` with no keys at all. The stream is then kept to half of what it could hold, and the node logs a warning. That lasts until the node restarts or its disk grows.
- Otherwise the stream stays, also after a `FLUSHALL`. If you would rather lose its old entries than wait for space, lower `log_max_size` and restart the voters one at a time.
  Do that only while all of them are up: with one of three down, [restarting another stops the cluster](#before-you-restart-another-voter).
- Each deletion adds to the stream. So if one voter then has under a quarter of its headroom left, it cuts its log short, `WATCH` is refused, and `FLUSHALL` is the only write that is taken.
- Another program can still fill the disk, and so can other nodes on the same file system. The node then writes into [its cushion](../bugs/nodes-behind-bind-mounts-fill-their-disk.md), and exits once that is gone. The file `RESERVE` in its folder holds room for one start, and the node removes it when it needs that. It makes the file again once there is room.
  The file has no length, but `du` counts it. It works only on Linux, and a folder that an earlier release filled has none.

## When nodes differ

Nodes [compare their logs and their results](guarantees.md#forks). A difference means that a majority of disks was rolled back, that a folder was altered, that a machine's memory is bad,
or that Perch has a bug. A cluster that an earlier release forked shows it at the upgrade. `PerchFork` fires, and the logs have an error with the word "forked".

**If a majority of voters agrees,** the node that differs has already [set its data aside](#data-that-is-set-aside) and taken theirs. Its clients may have had wrong answers, and that folder may
have the only copy of writes that it acknowledged. Make a backup from the folder, compare it with the cluster, and copy over what was lost. Then remove the folder, which ends the alert.
If it happens again on the same machine, replace the machine.

**If a node says "its data differs from that of X, and no majority of voters sides with either",** it votes but refuses clients, also after a restart. `perch status` marks it `FORKED`.
The voter that stands alone may be the right one, since a voter that has just taken a snapshot only repeats its source.

1. Start any voter that is down. It may make a majority.
2. If all run, make a backup of each side with `perch backup --salvage --node NAME`. Restore each into a scratch cluster, compare them, and choose a side.
3. If the other side is one node, stop it, move its folder away, and start it empty. **Never empty two voters of three,** since one voter cannot refill them.
4. Otherwise run `perch member remove` on any voter that is empty, and then on each node of the other side. Then [add new nodes](#replace-a-node). A reader that had copied the wrong side mends itself.

**If a node says "it has stopped for good, and keeps its data",** its log went on from [an old copy of a folder](guarantees.md#an-old-disk-from-a-smaller-cluster), and has since met the real cluster.
It refuses all clients, also after a restart. Its folder has the only copy of the writes that its side took.

1. Stop it, move its folder away, and run [`perch backup folder`](#data-that-is-set-aside) on that if you want those writes.
2. Start it with an empty folder and today's cluster file. If only the old side had added it, leave it off.
3. If the real cluster has restarted meanwhile, and waits for this voter's data, [recover](#2-recover-with-a-bare-majority) without it.

**If the logs have forked, and both sides serve or neither does,** start any voter that is down. If that changes nothing, stop the clients and all nodes. Make a backup from each side with `perch backup folder`,
compare them, and [restore](#back-up-and-restore) the one that you prefer into empty nodes.

Unless you know the cause, keep the folders and the logs, and report it as a bug.

## Back up and restore

```sh
perch backup --config cluster.toml monday.perch
perch backup check monday.perch
perch restore --config new-cluster.toml monday.perch    # in place of perch init
```

A backup is the data, the stream and the `ONCE` tokens and sessions as of one position in the log, which it prints with the log's hash there. It has every
write that was acknowledged before it began, and none that clients could not yet have seen. The cluster goes on serving. `--node` picks the node to
copy: take one near you. The file appears only when it is whole and synced, and ends with a SHA-256 that the node computed. It is
**not encrypted**, and holds no users or certificates. A backup goes on by itself after a broken connection, but a new run starts over.

`perch restore` needs every node of the file running and empty. It checks the file, and each voter checks it again before any of them starts from it, so a damaged
backup changes nothing. The result is a new cluster, with its own id and members, which exchanges no data with the old one even under the
same names. Its log goes on from the backup's position, so rewind any consumer that had read further. Roster pins and budgets are not restored.

If it is interrupted, run it again with the same file and backup: it goes on with the voters that are still empty. It refuses another backup, and so does `perch init`.
It waits up to 90 s for a node that is still taking the backup of the interrupted run.

Stop the old cluster before you empty any of its nodes for the new one, or they will join it again. Stop it also before you send clients to the new one: nothing else keeps both from taking writes.
`perch status` marks a node that is left over from it.

Stop every old node, also one that has no majority. An empty node that any of them calls refuses `perch restore` and `perch init`, and names the callers, since their cluster may only be restarting.
Stop those, keep their folders, wait 3 s and run the command again. If you cannot stop one, block its traffic to the new nodes, or give those other peer addresses.
This holds if the new file renames the machine, but not if it renames the cluster or has a new certificate authority: the old nodes are then strangers, and nothing is refused.
