# Ten minutes on full disks

**The question.** Do voters that refuse writes with `OOM` stay up through expiry, deletions and reads, and do writes resume when space returns?

**The run.** Three voters with `--memory 256MiB` shared three busy cores. Each had an ext4 file system of 2 GiB in a loop mount. The build was c49dba51 with [the count of synced batches](../bugs/sole-voter-drops-a-damaged-last-write.md).
They held 200,000 values of 1,000 bytes, 600,000 keys with deadlines, and two each of hashes, sets, sorted sets and lists of 20,000 members. Half of the deadlines fell in one second, and the rest over eight minutes.

Another program filled each disk to 90% of the node's headroom. Every 20 s it took most of what the node had freed, so the state lasted. One client went round the nodes for 600 s.

| what it sent | result |
|---|---|
| 764 `SET`s | all got `OOM` |
| 764 `DEL`s and `UNLINK`s of 100 keys, and one `DEL` of two large collections | all deleted their keys |
| 764 `MGET`s of 40 random keys | all values right |
| 11,491 other reads: of strings, TTLs and each kind of collection, `SCAN`, `DBSIZE`, `INFO`, `EVAL_RO` and `ONCE GET` | no error; values not compared |
| 764 watched transactions that only read | no error |
| 764 `EVAL`s, each of a new script | all got `OOM` |

No node exited, and no connection broke. The least free space was 171 MiB. All 600,000 keys and two large collections expired.
All nodes took writes 0.4 s after the other program's files were removed. After `SIGKILL` and a restart of all three, each had the right 123,605 keys, and every value of 1,000 bytes was right.

`INFO keyspace` then said about 116,500. It is an estimate beyond memory, so it cannot count what [a full disk has left](../sorted-files.md#a-full-disk-and-1323-keys-of-12500).

**Not tried.** This is one run. It had no edge, no `KEYS`, no reader of the stream and no scheduled backups.

## Five nodes on one file system

Five clients pipelined values of 8,000 bytes for 20 s, and recorded every reply. All nodes were then killed, given more room, and started.

| shared tmpfs | nodes that exited | acknowledged | lost |
|---|---|---|---|
| 520 MiB | 2 | 2,539 | 0 |
| 520 MiB | 0 | 2,200 | 0 |
| 1,500 MiB | 0 | 13,800 | 0 |
| 1,500 MiB, which another program filled | 5 | 7,701 | 0 |

So nodes that share a very small disk can still fill it, since each counts the whole headroom as its own.
