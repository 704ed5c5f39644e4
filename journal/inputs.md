# Inputs: the log carries what a write reads

Rule R34, and the first stage of shares. The code is in `data/window`, `kv/inputs.go`, `kv/gather.go` and `intake/inputs.go`.

## The problem

Every node ran every write against its own copy of the key. So every node had to store every key, and a conditional write to a cold key read every disk in the cluster.
At 275,000 writes a second of which 40% read, that is 110,000 reads a second on each disk, where 84,000 had been measured.

## Options

All but the last were weighed by reading and arithmetic.

| | why not |
|---|---|
| Shard the execution | It needs `CROSSSLOT`. Only keepers would know a result, and the stream, tokens and notifications all have results. |
| Fetch old values after ordering, as Calvin does | The applier waits, so a frozen keeper stops its region. Keepers need old versions, and redo needs peers. 20 fetches for a write among 30 nodes, against one. |
| One node runs each write, and sends its effects | Marks would wait for a second stream, and the runner needs a takeover of its own. |
| Inputs, and refuse a write whose input is stale | A key that is written more than once in 300 ms starves. |
| **Inputs, and a window of recent values** | Chosen. A prototype of 800 lines gave the old results on 1.1 million random commands. |

## What changed from the prototype

A second reading of the prototype found ten traps. Some were mended by another rule than the one proposed for them.

| trap | first idea | built | why |
|---|---|---|---|
| `EXEC` reads its watched keys' deadlines | Give it inputs for them. | The `WATCH` saves the deadlines. | An heir to a lost watch is judged by other connections' keys, which its origin cannot know. The switch notes those of the watches that are held. |
| An input from another history | Name the era and the log's digest. | Name a digest of the window's own changes. | The state machine knows no lineage. This also voids the inputs of a node that ran the same log to other results. It costs 4 bytes. |
| Twelve `SETRANGE`s of one megabyte turned a 4 MiB window over | Drop a half only once it is a tick old. | A half keeps only the last version of a record of 1 KiB or more. Each user's costly writes may have a quarter of a half in flight. | A tick is 5 s, so at 100 MB a second a half would have grown to 1 GB. Now a rewrite takes no room. |
| Reads through the log flood it with values | Give them a budget. | They carry only deadlines. | Only their origin runs them, so it can read its own table. If a fetched key has left that, the read gets `NOLEASE`. |
| A write reads at most 4 MiB | Say so. | 32 MiB, in tries of 4. | A deferred command's inputs stay in the window, and the next try leaves those out. Depth goes by the step, so a transaction of `SET`s and `DEL`s brings no value. |
| A repeat is refused although it ran | Look up tokens first. | That, and a `ONCE` write goes without its inputs after 0.9 s. | |
| A head showed a value's first 28 bytes | | It has zeros there. | The length must stay, since a look at a header is charged by it. |
| `FLUSHALL` | Older inputs mean absent. | The window has every key until its next half is dropped. | It is the same rule, with no flush slot to save. |
| Large inputs hold up the log | | They go ahead as a parcel, once. | Six pipelined `APPEND`s to a cold megabyte sent it six times, until origins noted what their own writes are bringing. |

The window's size follows the least memory for tokens, which ticks state already. So a small reader that joins shrinks it, and nobody sets it.

## What it costs

Five whole nodes of 384 MiB on `kestrel`, with 3 million keys, on 32 cores of an AMD EPYC. Each run is `perch bench --workload cold --once`, in which 40% of writes are conditional.
Spreading was off and on in turn, three times. In the third pair the host took 100 s of CPU from each run, and the one with spreading on was void for latency.

| | off | on |
|---|---|---|
| 5,000 writes and 100 reads a second, for 7 s: keys that missed memory, at all nodes | 47,598; 47,389; 47,717 | 10,241; 10,233; 10,236 |
| its write p99, ms | 282; 282; 282 | 281; 282; 285 |
| 25,000 writes and 50,000 reads a second, for 21 s: write p99, ms | 286; 285; 289 | 287; 287; 295 |
| read p99, and `PING`'s | 1.9, 1.9; 1.8, 1.7; 2.4, 2.5 | 2.5, 2.5; 2.6, 2.4; 4.8, 4.7 |
| seconds of CPU, all nodes | 230; 226; 237 | 247; 248; 250 |
| MB written | 2,464; 2,379; 2,396 | 2,770; 2,868; 2,979 |

No write failed, and none lacked an input. So a cold key is read from one disk where it was from five.
**That leaves out the check of inputs,** for which up to two keepers read their own copies later, and which no metric counts. It took 3% of a node's CPU in a profile, where the loaders took 1% and the window 1.5%.
We had expected CPU to fall with the reads. The files were in the page cache, so those had cost little.

`BenchmarkInputs`, on the same machine, in the two quiet pairs. Values have 64 bytes.

| | ns at the origin's loop | ns at every state machine | bytes logged | bytes saved |
|---|---|---|---|---|
| `SET` | 110 to 115 | 690 to 740 | 105 | 185 |
| with spreading | 650 | 1,180 to 1,210 | 115 | 275 |
| `SET IFEQ` | 340 | 830 to 850 | 176 | 256 |
| with spreading | 890 to 1,090 | 1,240 to 1,410 | 252 | 346 |

The prototype's window had seemed free, within a noise of 300 ns. It costs 450 ns, which lowers the applier's limit. A plain `SET` now has to be parsed on its origin's loop too.

**A cluster that never spreads** was run on the commits just before and after inputs, at 60,000 writes a second without distance. Its nodes took 65.5 and 66.8 s of CPU before, and 68.5 and 66.6 after.
`BenchmarkBatchReceipt` went from 202 to 206 ns to 220 to 233, and `BenchmarkOnce` from 970 to 1,020 to 1,030 to 1,100. We did not trace that; an op is 40 bytes larger.

Single runs on a busy machine:

- The switch, under 3,000 writes a second of `sessions`, failed none. Those in flight were deferred once, and p99 over 12 s was 832 ms.
- From `apn`, a transaction that read 1, 3, 8 and 20 cold megabytes took 0.6, 0.7, 1.5 and 2.6 s. One of 31 got `TRYAGAIN`, and ran when it was sent again.

## What the tests found

- **The differential test** found nothing in a million commands, with batches, the switch, closings, lost watches and pops that are put back. Its mutants show that it can see: 11 of them fail within 0.3 s.
- **The simulator** found two faults in deferral, both older than inputs. With a window of 200 bytes most commands are deferred, which nothing had done before.
  - 16 of 400 seeds gave no answer in 3.5 s. A queue judged only its first command's age, and commands come back from the log in another order than that of their deadlines.
  - 1 of 800 had a pipeline's first write refused, and its second `UNKNOWN`, because the log stalled between them. The origin knows that the log will defer the second, and from level 4 says so.
    Our first fix overlooked that the log forgets a suspended connection with the tokens, so a node that was cut off for minutes could have run that write after all. It now spares the newest 32,768.
- **With `-spread`,** 45 other sweeps of the simulator passed on 40 seeds each. One seed of a 46th failed by a fault of the simulator's: it noted a closing only after its applier had slept.
- **With spreading forced on** at level 4, the tests of `node`, `compat`, `operate` and `vault` passed. They have restarts, redo, snapshots, backups, restores to a time, and stock clients.
- **Two mutants survived at first.** To read the mark after the keys is wrong only if the window turns over during one look, which random logs never did. An owner that is taken for absent was stopped by a second guard. Each has a scenario now.

## Not done

- **An origin that is far behind** still sends its writes, with inputs that are void. Only its costly ones wait, as they did before.
- **The seed is no secret from clients,** since they need it to find a keeper.
- **Gathered sets are sized by bytes, as before.** The window takes part of each, which is some of the rise in bytes written.
- **One small member shrinks the window for all.** With 256 MiB its halves have about 8 MB. [Heavy writers are slowed](no-whole-node.md#the-windows-turnover-starved-far-writes) so that a half outlasts a write.
- **A whole input is the whole record.** An `HSET` on a cold hash of 4 KiB logs 4 KiB.
- **The window is saved besides the data,** so each small write is saved once more.
