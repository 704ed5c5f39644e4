# The twenty-first check from outside

Someone who wrote none of them attacked seeds, drains, `--can-stop`, `perch reload`, `HOTKEYS` and late nodes, on real processes.

**No answer was wrong.** In 26 records of 10 million commands, no acknowledged write was lost or repeated, no read was stale or out of its connection's order, and no subscriber missed or repeated a message. The last ten were at ebf297d2.

## What failed

| what | how often | now |
|---|---|---|
| An edge that started while its only seed was drained learned no members, and went dark when that node stopped. | 1 of 1 | Mended in 697e7979 |
| `--can-stop` allowed a node that was the second relay of a detour. Writes then stopped. | 1 of about 55 random sets of cuts, on simulated time | Mended: `TestTheSecondRelayOfADetourCannotStop` |
| `--can-stop` allowed a stop although the link between the other two voters dropped packets of over 900 bytes. Writes then stopped. No node had yet noticed that link. | 8 of 13 | Mended later: [the command has the links tried](../maintenance.md#a-link-that-drops-only-large-packets). |
| With passwords, an edge that has had no login learns no members. If its seeds are replaced first, it is dark. | 2 of 2 | Mended later for an edge with [a login of its own](../seeds.md). Otherwise **open**, as the manual says. |
| An edge that reaches only drained nodes ends a blocking `XREAD` with `NOLEASE`. The node itself serves it. | 2 of 2 | **Open.** The manual says so. The edge cannot tell such a node from one that is cut off. |
| While all six nodes were replaced, edges refused commands in pipelines and on shared connections, nearly all after 2.75 s. No lone read failed. | 857, 491, 111, 0 and 166 in five runs; 2 in one with no change | **Open.** See below. |

Those refusals came on starved cores, and also between the changes. The run with none had eight cores and no second cluster, and the seed of the one before it.
Samples of the edges' sockets showed lines at other regions' nodes for seconds, while the region's own were up. The likely cause is that all local nodes seem silent for a moment. A line to another region then costs several round trips for TLS and the login, and single reads took 1.4 to 2.3 s.

Writes resumed within 850 ms of each timed pause of the leader but one. That took 2.4 s, in a cluster that had been starved of cores for the 4 s before.

## The promises

Besides [the five](../../docs/guarantees.md#the-five-promises), and those of [the last check](outside-check-20.md#the-promises):

| promise | checked by |
|---|---|
| Edges and Go clients outlast their seeds. | Records in which every node is replaced, also amid drains and brief faults |
| Subscribers at an edge lose and repeat nothing. A client that never reads holds up no other. | Those records; and 300 subscribers beside 1 GB of unread replies, while all nodes are replaced |
| An edge keeps to its cluster. | A restored copy at all its seeds' addresses, with a reload, and then with the real cluster paused |
| It uses no node that lacks writes which it knows of. | A removed voter that serves alone from an old disk at the only seed, also once all members are dead |
| It follows a restore only when told, and closes its subscribers. | A restore at the last members' addresses |
| A drain changes no answer. | Records; and pops, watches, subscribers and reads of the log that stay at the node or at an edge |
| A drain does not hinder a repair. | A drained voter loses its disk, gives a backup and takes part in a recovery. The restored cluster is not drained. |
| `--can-stop` keeps the majority. | Rolling restarts; links that are cut one way or both, or lack TCP or UDP; and 40 crashes during a change of voters, on simulated time |
| `HOTKEYS` names only what its user may read. | At a node, an edge and a Unix socket; with no login; and after a reload that narrows the rights |
| `perch reload` fails on a bad file, and changes nothing. | The same run |
| A late node's reads stay current and in order. | Records in which what comes to a node is 100 to 400 ms late, by spells |

## Requests that fail in a rolling restart

In two records of 12 restarts each, 1,200 and 1,100 direct requests failed at the node that was stopping, down or starting, or on a connection that it had closed.
In the first record none failed at any other node, as far as the record can tell. In the second 48 did, by time-outs and `TRYAGAIN` for overload. Its cores were starved: at one point all nodes lost each other's datagrams at once.

## Two rewritten tests

- **`TestR32AHorizonCountsOnlyWithItsSlots`** still kills its three mutants. But it now keeps its holder from forwarding, so the earlier script is back beside it, as `TestR32AHolderThatIsOutrunShowsTheWriteThatItLacks`.
- **`TestARegionGetsRoundASlowVoter`** is as strict about reads as the one that it replaced, but it passed with no shunning at all. [A new test](../late-nodes.md#a-test-that-was-wrong) fails without that. Shunning and forwarding each have a mutant now.

## The records

The judge is that of [the last check](outside-check-20.md#the-records), with its excuses. Edges and Go clients are now given only the voters' addresses.
It noticed all 26 spoilings, in each of two records. A build whose outrun holders answered by themselves gave 127 stale reads in 45 s.

One record failed on a put-back that "undid no pop". The pop had got `UNKNOWN`, but its reply was over 1 KiB, so its entry had no `result`. The judge now takes such a reply from its replay on Valkey, and the same record passes.

Two clusters shared four or eight cores of a machine with a load of 120 to 320, so times only advise. The bound is 2 ms, with a reader in each region, unless stated.

| run at ebf297d2 | thousands of commands | result |
|---|---|---|
| Late nodes, brief faults | 571 | Passed |
| Late nodes, pinned ranges, large values, 0.5% loss, roster, edges | 273 | The put-back above |
| Drains, late nodes, kills, cuts | 554 | Passed |
| Rolling restarts by `--can-stop`; one reader, bound of 50 ms | 503 | Passed |
| TLS, every node replaced | 342 | Passed |
| Every node replaced, drains, brief faults, edges | 751 | Passed |
| Five voters, three readers, late nodes, kills, cuts, old and empty disks, roster, edges | 404 | Passed |
| Regional keys, late nodes, recoveries, edges | 433 | Passed |
| Mixed with a24aee12, then the upgrade | 956 | Passed |
| Spoilt links and `--can-stop`; no readers, bound of 50 ms | 121 | Passed |

Of the 16 earlier records, two failed, both on the link that drops large packets.

## Not tried

Voters or readers with shares. Sentinel's clients and stock libraries. Load through the Unix socket, and the edge's metrics. 1,000 subscribers, or one that is stuck. Systemd and the chart.
Host names as seeds, and a member whose address changes. The Go client beside a copy or an old side. Wrong clocks. Regions of more than two nodes. More than about 200 writes a second.
