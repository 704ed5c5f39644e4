# What a node's commands cost

**The applier takes about a quarter less on five busy nodes, but runs only 500,000 to 680,000 `ONCE SET`s a second alone. The target of a million is missed, and so are those beside Valkey.**
Over 69 cases Perch does 0.42 to 0.44 of Valkey's work for each processor second, where a24aee12 did 0.41 to 0.42. The target was 0.7.

## The problem
Every node runs every write on one goroutine. On 30 virtual machines that took 3.3 to 4.5 µs a write, and bounded the cluster. A benchmark had said 1.3.

| a reader's applier there, 180,000 writes a second under tokens | ns |
|---|---|
| asking for the table's memory ahead | 960 |
| the table's `Put` | 690 |
| tokens: their memory, the search, and adding | 800 |
| parsing | 440 |
| the stream and other changes | 440 |
| the command, its checks and the rest | 1,160 |

## The roofline
On a Xeon of 2.7 GHz in a virtual machine, a miss of the caches takes 131 ns in huge pages and 223 in small ones. A request ahead is free only in huge pages:

| ns for each line asked for, in 1 GiB | alone | in fours | in one tight loop |
|---|---|---|---|
| huge pages | 4 | 6 | 5 |
| small pages | 100 | 38 | 19 |

A write needs about seven lines, so memory alone would allow 140 ns. But cachegrind counts about 7,000 instructions for it on the applier: 3,500 in `kv`, 1,500 in the table and 1,200 for the token. No function has 5% of them.
They run at one or two a cycle, the less when a core's other thread is busy. With 3,000 keys in place of three million, the benchmark was no quicker on a busy machine. **So the limit is instructions, and they are spread evenly.**

## What each change gains
Unless it says otherwise, old and new ran side by side on four cores of a very busy machine, and differences under 10% are noise.

| change | before | after |
|---|---|---|
| A tighter parser, values built in place, a cheaper hash and rebuild for tokens, one lock less: the applier, ns | 1,721, 1,765 | 1,534, 1,694 |
| Memory asked for in bursts, for 16 keys and a slot ahead, with small pages | 3,804, 2,578 | 3,537, 2,401 |
| A filter of a session's recent numbers. Callers pass each other, so most writes were searched for as repeats. | 390 ns, in a voter's profile | not timed apart |
| A script that has been quick shares a slot: a rate limiter, µs | 27.7 | 19.8 |
| A long read-only script starts once, and not three times: ratio to Valkey, on quiet cores | 0.18 | 0.24 to 0.28 |
| A large `GET` goes from the table to its reply, and from there to the socket: 1 MB, µs | 788, 813 | 613, 627 |
| A large write is copied three times less: 1 MB, ratio on quiet cores | 0.09 | 0.11 to 0.19 |
| A head that has not changed is not written, with all the above: `HSET` in 300,000, µs | 13.8, 25.2 | 11.3, 23.1 |
| A pattern's last star takes the rest of a key at once: `SCAN`, ratio on quiet cores | 0.17 | 0.19 to 0.22 |

A script's estimate allows for a spike, and that part decayed so slowly that every script had a slot to itself for its first 180,000 runs at a node. The large `GET`'s gain did not show on the quiet machine, whose processor is another.

## Together
On a 32-core EPYC virtual machine that ran nothing else, three runs each in turn. The new build also has other work of the same days, on the log's transport above all.

| | f1abfd6c | now |
|---|---|---|
| `BenchmarkFollower/token`: the applier, ns | 1,886, 1,933, 2,034 | 1,520, 1,802, 1,862 |
| the same in a session | 1,918, 2,096, 2,204 | 1,519, 1,690, 1,763 |
| `writes.sh`, `steady` with tokens on three million keys, offered 400,000: thousands carried a second | 141, 184, 213 | 252, 285, 330 |
| one node's applier then, µs a write | 2.9, 3.2, 5.3 | 2.0, 2.3, 2.5 |

Those runs are overloads with a late generator, so they say nothing of latency. No answer was wrong.

**That mostly wins back what was lost since a24aee12.** Its applier took 1,514 to 1,975 ns in the benchmark, beside 1,472 to 1,996 now.
A pipelined `SET` at one node costs 5.5, 6.4 and 6.9 µs at a24aee12; 6.0, 7.0 and 7.8 at f1abfd6c; and 5.9, 6.8 and 7.2 now. On quiet cores its rate is 0.87 to 1.03 of Valkey's, against a24aee12's 1.01 to 1.06.

## What failed
- *A build guided by a profile* saved 2 to 8% of a write, and takes six processor minutes to compile.
- *Asking for one token's cells at a time,* two commands ahead, suits huge pages only. The real machines' profile showed that, and it became a burst.
- *A cheaper hash for the pieces of a large value.* The profile charged it a tenth of a read, and to replace it gained nothing. That time was the copy before it.
- *A page of its own for a hash's large field.* [It had one already](bugs/bull-cannot-move-many-large-jobs.md).

## What stands in the way

| case | ratio to Valkey | why |
|---|---|---|
| the applier | | A trial gave a plain `SET` a short path, with what was parsed on receipt. It took **966 to 1,156 ns, against 1,472 to 1,996.** But it asks nothing of watches, waiters, notices or shares. A right one would repeat those rules or call them, which leaves about half of the gain, by the count of instructions. |
| the same | | A second goroutine for the table would take over a third. Each slot would wait for it, on machines that lose a core for milliseconds. Not built. |
| a pipelined `SET` | 0.29 | Its connection takes 2.6 µs, the applier 1.5, the loop 1.0 and the store 1.0. It is still parsed four times, and allocates four times. One command for a packet's writes might save 2 µs, but refusals, drains and deferrals all go by single commands. |
| with a lifetime | 0.20 | Each moves an entry in the index of deadlines, and the tree of unsaved records takes 3 µs for that. |
| `SET` of 1 MB | 0.15 | It is copied or summed about 20 times, at 130 µs each: for the log, the stream and the state, and again in Pebble. Values would have to lie in files of their own. |
| collections' writes | 0.10 to 0.19 | A push puts four records of up to 1 KiB, and a set of changes keeps every version until it is sorted. |
| reads of large collections | 0.34 to 0.42 | Each takes four lookups or more. Copying the pages is an eighth of the read, and finding them a quarter, so they are still copied. |
| `SCAN` | 0.20 | Pebble's iterator takes 230 ns a key, which is more than all of Valkey's. The barrier takes 200 µs. |
| start-up | 0.18 | A million keys load in 0.9 s. The rest of 3.7 s is waits of the protocol. |
| an idle node | 0.18 to 0.20 cores; a24aee12 took 0.16 | It gets 700 to 1,200 datagrams a second, and its loop runs 700 rounds. Those follow from the intervals that set the time of a takeover. `perch dev` no longer asks each node for all of `INFO` 40 times a second, which was a tenth. [Later work](idle.md) took a fifth off. |
