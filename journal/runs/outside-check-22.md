# The twenty-second check from outside

Someone who wrote none of them checked expiry, horizons, shares, the feed, exports and the upgrade from 0.10, on real processes.

**No answer was wrong.** In 42 records of 18 million commands, no acknowledged write was lost or repeated, no log forked, no read was stale, and every export and every effect in a feed was right. The last 19 were at 48a60c814 and ec9ed576d.

## What failed

| what | how often | now |
|---|---|---|
| While one voter restarted for the upgrade, an edge failed 51 requests on two pipelined connections. Nine writes were in the log at once, but their replies came one in 1.15 s. | 1 of 8 upgrades | Mended in 48a60c814: see [below](#one-reply-for-each-hiccup). |
| On starved cores, edges fail requests in an upgrade or a replacement, and also between the restarts. | All 3 records in which the host took a third of the cores' time or more: 354, 518 and 3,790 requests. The 518 came after the mend. | **Open,** as [a known issue](../bugs/far-move-fails-an-edges-pipeline.md). With a tenth or less taken, none of 8 records had a failure. |
| An `EXEC` waited 2.1 s for another connection's watch, so that a `KEYS` behind it ran out of time. | 2 requests in one more record, by another tester | **Open.** It needs no fault: only a program that holds a changed watch, on the same address. |
| A holder that has gone back to plain grants by 50215ba6 drops them again at the first moment that the leader seems late. It did so after 3 s, where a spell should last 10. | 2 scenes | **Open.** It costs only speed. |
| Plain grants are not free for such a holder, as [the journal](../late-nodes.md) had it. With one voter's clock bad and 130 ms more each way to a second, writes in all regions rose from 215 to 315 ms. Its forwarded reads had taken 3 ms. | 1 scene. With all clocks good, writes took the same with and without that commit. | **Open.** |

### One reply for each hiccup

The edge leaves a node that is silent or has lost its lease, and opens a line to another region. By the time that it is open, the local node is well again, so the line counts as astray.
Only a line's first command was spared that judgement. The rest of the pipeline waited for that command's reply from afar, moved back, and met the next hiccup. Now all that waited for a line goes on it.

On simulated time, with regions 200 ms apart and pipelines of nine `INCR`s:

| the region's only node freezes | pipelines that failed, before | now | slowest, before | now |
|---|---|---|---|---|
| for 60 ms, every 1.2 s | 17 of 41 | 0 of 86 | 2.76 s | 1.38 s |
| for 100 ms, every 1.4 s | 4 of 84 | 0 of 82 | 2.75 s | 1.66 s |
| for 100 ms, every 0.8 s | 0 of 48 | 0 of 50 | 2.2 s | 1.87 s |
| for 300 ms, every 1.3 s | 0 of 112 | 0 of 112 | 1.15 s | 1.15 s |

The first guess was wrong: that each reply makes the edge too ready to move again. That the record had this cause is inferred from its times.

### Writes that only seemed to fail

An earlier record had 184 of 1,348 writes by edges void or unknown, while every node was replaced on quiet cores. That record is gone, but its tally names no refusal by an edge.
A repeat had 71 of 1,307. Of those, 53 were the recorder's own hang-ups, 10 null `EXEC`s, 4 scripts that are meant to fail, and 4 transactions that were [stopped for a lost watch](../../docs/commands.md#a-watch-that-loses-its-connection).
The earlier recorder also lacked the `w:` of watched tokens. So about half of its watched transactions got `EXECABORT`, and checked nothing.

## The promises

| promise | checked by |
|---|---|
| Acknowledged writes survive any minority of replicas, and old or empty disks catch up first. | Each reply is matched with the log, through kills, cuts, bad disks of voters and keepers, and forced recoveries. |
| There is one order, with no gap or fork. | All nodes' logs are compared, and replayed on Valkey. |
| Reads are current, also at caches and at nodes that are cut off. | Each read must fit a position that follows all that was acknowledged or shown before it. |
| Writes resume within 1 s of the leader pausing. | A timed pause in each round. It took longer only on starved cores, or while just two voters were members. |
| A connection's commands keep their order, refused writes have no effect, and tokens and edges repeat none. | Pipelines, shared connections, and copies that race each other |
| A key ends at one instant everywhere. | Reads around deadlines, against closed time |
| Horizons change no answer. | Faults of 60 to 450 ms and late logs, with a bound of 2 ms |
| With shares, any node gives the same answers. | Halves, thirds and whole voters. 10,000 keys outgrow the window, and are fetched while they are written. |
| Shares can be enabled, and their nodes rebuilt and replaced, under load. | Records that do so by the manual, one of them on folders of 0.10 |
| An export is of one position, which follows all that was acknowledged. | About one a second, from any node. Its keys, types and deadlines must be Valkey's at that position. |
| A copy that applies a prefix's effects holds only states that the cluster had. | Each entry's effects must turn Valkey's keys before it into those after it. Its `closed` must hold for later reads. |
| Followers and subscribers miss nothing. Watches hold, and put-backs undo one pop. | As in [the last check](outside-check-21.md#the-promises) |
| No request fails at an edge in an upgrade or a replacement. | `--can-stop`, SIGTERM and `/readyz` for each node, one step back to 0.10, a backup and `perch upgrade`. Any refusal, doubt or closed connection at an edge or a Go client fails the record. |

## The judge

It is that of the last check, with those excuses, and with new checks for exports, effects and failures at edges. It noticed all 39 spoilings of a record.

| a build whose | was |
|---|---|
| exports skip their barrier | caught, in 8 of 88 exports |
| effects forget a deletion within a transaction | **missed** at first. It was caught in 13 entries once transactions changed one key again and again. |
| nodes take a keeper's answer that is too old, or too new | **missed.** Each node waits for at most two such answers in a record, so a pass is no evidence for those two guards. |

**One check was too strict, and has been replaced.** It wanted every command at an edge answered within 12 s, and no connection closed. The manual lets a pop wait while an outage hides its outcome, and lets an edge that reaches no node close a new connection.
Four records failed on that. A late pop is now excused only if its edge never went 3 s without failing other commands. A closed connection is excused only if it was never served, and its edge said that it reached no node.

## The records

Each has three regions with an edge and a Go client, six nodes and a bound of 2 ms, unless it says otherwise. It ran on four cores of a busy machine, at about 100 writes a second.

| record at 48a60c814 | thousands of commands | result |
|---|---|---|
| Late logs, brief faults, pins | 215 | Passed |
| The upgrade, then shares for every node | 1,160 | Passed |
| Mixed releases under faults, then the upgrade | 703 | Passed |
| Halves: kills, cuts, old and empty disks | 429 | Passed |
| Thirds, halves and a whole voter: recoveries | 284 | Passed |
| Halves: every node replaced, drains | 778 | Passed |
| Five voters: all faults | 398 | Passed |
| Data beyond memory, large values, 0.5% loss | 299 | Passed |
| Regional keys, recoveries | 681 | Passed |
| Drains, hiccups, kills, cuts | 643 | Passed |
| TLS, every node replaced | 478 | Passed, with no failure at an edge |
| A sole voter: kills, large values | 93 | Passed |
| The upgrade of three nodes, with one edge of 0.10 | 359 | Passed, with no failure at a new edge |
| The upgrade | 460 | **Failed** by 518 requests at edges, with a third of the cores' time taken |

At ec9ed576d, on quiet cores, five more passed: late logs, a sole voter, the replacement, the upgrade, and an upgrade of three nodes. No request failed at an edge in the last three.
A record under the race detector, with shares and large values, showed no race.

## Recovery with shares

Commits 9b208e6e9 and 53c81832a were read, and tried in 11 runs. In each, one replica lagged behind all logs, and the nodes of another had other shares.
Those stopped together or one after another. Then the cluster restarted with a keeper missing or late, or was recovered without its third replica. In three runs the command and a node were killed at random stages.
All came back with every key right. The fear was that lenders would never have saved exactly as much as each other, but that never showed.

## Not tried

Groups, and a trimmed stream. Exports from backups, and imports. Edges of 0.10 were in some records, but their failures were not judged. An upgrade with TLS. Power cuts, full disks and wrong clocks. Stock libraries. Thousands of writes a second. Whether every pop that nobody got is put back.

## Repeated after the last fixes
The whole set ran once more at ecb5b1cf, on cores that nobody stole from. Twelve records passed, and two failed. Neither was run again.

- **Three voters, upgraded and downgraded:** 1 of 246,319 requests failed at an edge. A script that ends in an error got `UNKNOWN` after 0.4 s, while its region's node went back to a24aee12. That is not traced. The upgrade of six nodes failed no request.
- **A sole voter:** the judge found a put-back that "undoes no pop". It put back the two elements at the head of a list, whose `LMPOP` had got `UNKNOWN` when the node was killed. One had 20 KB, and this judge cannot see a pop's reply of over 1 KiB. By reading the record, Perch was right.
