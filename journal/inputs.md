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

## What the tests found

- **The differential test** found nothing in a million commands, with batches, the switch, closings, lost watches and pops that are put back. Its mutants show that it can see: 11 of them fail within 0.3 s.
- **The simulator** found two faults in deferral, both older than inputs. With a window of 200 bytes most commands are deferred, which nothing had done before.
  - 16 of 400 seeds gave no answer in 3.5 s. A queue judged only its first command's age, and commands come back from the log in another order than that of their deadlines.
  - 1 of 800 had a pipeline's first write refused, and its second `UNKNOWN`, because the log stalled between them. The origin knows that the log will defer the second, and now says so.
- **Two mutants survived at first.** To read the mark after the keys is wrong only if the window turns over during one look, which random logs never did. It has a scenario.

## Not done

- **A lost share** (stage 3) would leave its due keys at the head of the index of deadlines. Chores pass over them, but each round reads them again, and the brake on writes with lifetimes would close. While voters are whole, the leader has every key.
- **A whole input is the whole record.** An `HSET` on a cold hash of 4 KiB logs 4 KiB.
- **The window is saved besides the data,** so each small write is saved once more.
