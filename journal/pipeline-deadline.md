# One deadline for a pipeline

## The problem

go-redis and redis-py give a whole pipeline one time-out, and then send all of it again. At a24aee12 an edge tried to [recognise the copy](bugs/long-pipeline-outlasts-its-client.md) by its first bytes.
Each reading of that code found another way past it: another edge, a short pipeline, an overflow, a pop that ended at the very time-out. It also [refused innocent look-alikes](bugs/edge-refuses-a-patient-clients-pipeline.md).
Beside it stood five rules that each answered some kind of pipeline early, and ten constants that all stood for go-redis's 3 s.

## The options

| option | result |
|---|---|
| Mend the recogniser again | A copy and an innocent twin have the same bytes, so it must miss one or refuse the other. Deleted. |
| Cut every pipeline at 2.75 s | Safe for any client, but `BLPOP 4; SET` would fail for a default go-redis, which waits for 5 s. |
| **Cut at the library's default, unless the client states a time-out** | Chosen. A first sketch took a write from four runs to one. It needs no memory, so no other edge or late copy defeats it. |

The rule is in `profile.Pipeline`, and all that is assumed of clients in the table beside it. The price is that a patient bulk load gets errors until it is named.

## What it gained

| | before | after |
|---|---|---|
| Seeds of the search with go-redis that fail | 71 of 200, in 61 of which the first write ran again | 0 of 2,000 |
| The same for ioredis and redis-py, on real processes | not run | 0 of 100 |
| `RPUSH; BLPOP 5` with a time-out of 5 s: pipelines that ran twice | 9 to 36 of 800 | 0 of 800 |
| `INCR` among 100 large reads and 60,000 scripts | 2 to 4 runs | 1 |
| Cached reads in pipelines of 32, in thousands a CPU-second of the edge | 1,132 to 1,463 | 1,227 to 1,481 |
| Reads of 100 KiB, likewise | 2.3 to 2.5 | 5.0 to 6.1 |

The speeds are from three to five alternating runs on four cores of a very busy machine. Large replies are no longer copied into one growing buffer, which probably explains the last row.
Pipelines of 10,000 `INCR`s or 3,000 scripts took 0.3 to 0.9 s with either edge. A first version asked the kernel about each packet, and gave 7 to 20% fewer cached reads.

The search (`lab/pipelines`) mixes writes, large reads, pops, scripts, scans and waits that end at the moments which matter. A proxy splits the packets, and half of the seeds freeze nodes.
redis-py 7.4 itself passed 60 seeds as it comes, and 60 with a time-out of 5 s. **Version 8 was not run.** The test gives 4.3 its greeting, time-out and retries. The defaults of version 8 are from [its pull request 4082](https://github.com/redis/redis-py/pull/4082).

## What the sketch lacked

Each of these showed in the search or to a tester, unless it says otherwise, and each has a mutant.

| what went wrong | what holds now |
|---|---|
| The unread rest was discarded, with one error that is no valid reply. go-redis then marks the commands that succeeded as failed too, and drops their elements. | The edge counts the rest for 200 ms, and gives each command a short `TRYAGAIN`. |
| By arithmetic, up to 16,384 writes were at the node when the time was up, and got `UNKNOWN`. | A line has only the work that its node is likely to do in half of the time left. Scripts and pops start at about 570. |
| Thousands of refusals made the relay shed its queue, and so move the line. The writes before them then got `UNKNOWN` with no fault. | It sheds only behind a write that has been given up. |
| Refusals are instant. So the edge caught up with a client that it had left unread, and took the rest for a new pipeline. | The last reply waits for a pause of 125 ms. |
| By reading, 64 MiB of replies could wait for a slow reader at the deadline. | A line runs only 512 KiB ahead of a client that is reading, and [reads' replies are shortened](finishing-connections.md). |
| By reading, a shared connection is never idle, so its one pipeline would soon be late for ever. | Its start moves, while the edge keeps up. |
| An `AUTH` or `RESET` behind a write in doubt ended the connection in silence. | Any end with commands untaken has last words. |
| A lone `BLMOVE` was exempt, but redis-py 8 resends it. | It takes nothing in the last second, and gets `UNKNOWN` in an outage. |

A wrong guess: the edge first assumed that a node runs 1,000 scripts a second. With scripts of 2 ms, the first burst alone then outlasted the deadline. It now assumes 256 until it has seen more.

## At a node

Until 0.11 a node kept a copy of the rule, for pipelines with blocking pops only. The guess was that direct clients turn resending off, but [a default go-redis does not](bugs/node-lets-go-redis-repeat-a-slow-pipeline.md).
Now both servers feed one `profile.Pipeline`. A node checks each command as it starts, and has one timer for each connection, which gives up what has started.

| option | result |
|---|---|
| Shorten each write's own time, as the copy did | Each write of a client with 3 s would need a timer, and could not be recycled. Not built. |
| Limit the work under way as commands are read | Thousands of scripts that queue behind a scan would then start at once. So the limit is asked as each write starts, and the connection is not read meanwhile. |
| Pace by the work done so far, as an edge does | That took distance for slowness. A tester's 6,000 pops from a client with 3 s lost a third to `TRYAGAIN`, where 0.11 took 0.4 s. A node now also goes by its last write's time and the work ahead of it (`profile.Lap`). An edge still starts slowly. |
| Let plain words make a client nameless, as at an edge | A hand-over then spared clients that it had held before. At a node they only lift the deadline. |
| Count an edge's lines and plain words as clients too | A line spells `multi` as its client does, and a file for `redis-cli --pipe` may be in lower case. Neither resends, so both are spared. |

The search now has every kind of command, and plays at nodes too. With go-redis, 200 seeds passed at nodes and 200 at edges.

## What is left

- **One split of packets:** everything before a last, blocking command is answered before that command's first byte comes. A pool's `LPUSH` and its next `BLPOP 30` look the same, and must be allowed to wait. The search leaves that split out.
- **go-redis's `Do("BLMOVE", …)`** keeps the time-out of 5 s and resends, where its `BLMove` does neither. The bytes are the same.
- **A time-out other than the default that is not stated.** One of 3 s still covers any short pipeline that does not block.
- **Clients that name no library and write in lower case** are taken for go-redis 8. Older ioredis could be told by its first `INFO`, but so would a go-redis 8 that begins with one, and that would then repeat writes.
