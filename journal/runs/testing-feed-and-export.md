# Testing the feed, exports and restores to a time

A tester who wrote none of them read the code, and then used them on real processes, with a consumer and a model of their own. The machine was overloaded throughout, so times are rough, and each is of one run unless it says otherwise.

## What held

| promise | how it was checked | result |
|---|---|---|
| A copy holds only states that the log had. | Three writers sent random commands of all types, alone, in transactions and in scripts that may fail halfway, across two prefixes and with short TTLs. After every eight came a script that stored a digest of some keys, which the copy had to match at that entry. Nodes were killed and paused, and all killed at once. | No difference in 82,000 commands and 3,500 digests. After the fixes, none in 114,000 and 5,100, with two readers that have shares. |
| An export is the state at its position. | In the same runs, each was compared with the copy. | 86 of 86 |
| A group leaves no gap, and `-` and `@` skip nothing. | The stream was trimmed to 1 MiB meanwhile. | None, in 436 searches too. |
| No other prefix shows. | Each marked word in an effect had to be in its key before the entry or after. Users with narrow rights tried the rest by hand, through an edge. | Nothing. |
| An import gives back what was exported. | Awkward bytes, members of 1 MiB, scores and deadlines at their limits, and collections of 30,000. | Equal. |
| A file is read rightly or refused. | 33 ways of saving an export. | 11 loaded the same. 22 changed the data or broke the format, and were refused with a cause. |
| A restore to a time has all that was acknowledged, and nothing sent later. | 63 times around kills and pauses in each run, against the clients' record, to 1 ms. | None wrong. With right clocks 1 was refused, with one clock stepped back by 300 ms 5, and with one 80 ms fast 29. |
| It works beside a24aee12. | An old cluster was upgraded node by node under load, with one node taken back. | Entries were alike on both builds. Exports and imports worked from the first new node on, and the example's copy equalled an export afterwards. |

## What did not

Each is mended, and has a test. Those of the disks and of `closed` use new interfaces, so they could not be run on the old code.

| fault | mend |
|---|---|
| An undo exited 0 with a TTL on a later purchase: the deploy's own, on a key that it had made, or the old one, on a key that a player had bought anew or added to. | A key gets its old deadline only in the step that makes it. The deploy's is removed. A life is not shortened if members have come since. |
| Lagging followers jammed an edge: [below](#followers-at-an-edge). | |
| A late group was lost when one disk was filled for 4 s, or when a node merely took a snapshot: [below](#the-size-of-the-stream). | |
| Any reader of a prefix could move or destroy another's group. | Only its creator or an admin can. The origin adds the word `FORCE` for an admin, since the applier knows no rights. |
| A script had a quarter less work left after a `RENAME` of 4 MB. One that renamed 2,000 short members late in its run gave `RELOAD`. | Listings have a limit of their own. |
| A read of several prefixes got the first entry of each, however large. Beyond 32 MiB it failed at an edge for good. | The prefixes with the oldest entries go first, and the others wait for the next read. |
| Among entries from below level 4, `@` skipped all before one without a date. | Such a time is refused. |
| A follower of all keys saw an import's spare keys, which no export has. If it began during an import, it would take a part of a huge collection for all of it. | They are in no prefix. |
| An export did not say which of its keys had ended already. | Its first line has `closed`. |
| `--literal` loaded half of a UTF-16 pair as U+FFFD, and a real U+FFFD in tab-separated text was refused. | Each line is encoded again, and compared with its bytes. |
| A failed export that was piped into an import ended with 0. | An empty pipe is refused. |

The last five were found by reading or reported, and were shown only in Go tests.

## Followers at an edge

Each follower had 60,000 entries to read, in two replies of about 11 MB.

| | 100 followers | 300 |
|---|---|---|
| at the node | 8 and 15 s | 43 s |
| at an edge | 34 s once, and once only 14 were done in 60 s | |
| reads may overdraw the memory in turns | 26 and 29 s, with 681 reads for 200 replies | 34 done in 60 s |
| and a line that waits counts as alive | 10 s, with 91 errors | 53 done in 60 s |
| and it waits for as long as the jam lasts | 12 s, no errors | 42 s, no errors |

Parts of replies filled `--buffers` and waited for each other. That was our only guess at first. But a probe's answer cannot pass a reply, so a waiting line was also given up as dead.
A jam is broken only while all else takes under a quarter of the memory. With a half, 100 clients that never read held up another's `GET` of 1 MB for 1.3 and 1.6 s. With a quarter it is 0.26 and 0.37 s, and it was 0.2 s before.

## The size of the stream

**Snapshots and backups.** With 1 MiB of keys that do not compress, a stream of 128 MiB gave a rebuild of 9 s and a backup of 139 MiB. One of 512 MiB gave 16 s and 526 MiB. By arithmetic, the default of 16 GiB would have made that five minutes on one machine, and each daily backup 16 times as large as at a24aee12.

| option | |
|---|---|
| Leave the old entries out of snapshots and backups | The stream is replicated state, which audits compare and restores replay onto. Not built. |
| Back to 1 GiB | Large data sets lose three hours of log that costs them little. |
| **At most half of the state on disk** | Chosen. A snapshot at most doubles. Small data sets keep 11 minutes at 25,000 writes a second, unless a group holds more. |

**Room for a snapshot.** On disks of 2,400 MiB with 500 of keys, a group was 470 MiB late when a node fetched a snapshot. That node's free space fell to 466 MiB, the leader cut the stream, and the group was lost. The room now leaves out a second copy of the state. On the same disks a group may hold 205 MiB in place of 556, and one that was 174 late outlasted the snapshot.

**One disk that another program fills.** It cut the stream for all, within 5 s and for good.

| option | |
|---|---|
| Go by a majority of the disks | An abandoned group would fill a small reader. |
| Overlook other programs' files at a minority | It would still fill a disk that is always shared. |
| **Overlook only what others have taken lately, at as many nodes as may fail** | Chosen. Each node remembers that of its peers, so it outlasts the full node's restart and a takeover, but not a restart of all. |

## Tests that had been changed

- `TestEveryCommandKeepsToThePrefixes` no longer had `XREAD` of the whole log, and tried only `XGROUP DESTROY`. It now tries each form on three streams.
- `XGROUP` and `XINFO` were exempt from the comparison with Valkey, and had none of their own. `TestGroupRepliesAreRedis` is that, and found one error in another order.
- `TestBrokenUTF16IsRefusedWithItsLine` had lost its half with `--literal`. It is as at a24aee12 again.
- `TestAStoppedVoterAddsNoSkew` was an open bug's. Its successor has that case, and bounds the error on both sides.
- The seeded test of exports caps a `ZADD` at 1,000 members, since more passed the limit on work. Its assertions are unchanged.

## A second reading of these mends

Another tester, who wrote none of them, found no wrong answer.

- **Jams.** 100 clients read 5 MB each through 64 MiB of `--buffers`, beside four that popped. In two runs 2,724 and 2,752 reads passed and 3 failed, with the process at 281 and 284 MiB. With jams left unbroken, 898 passed and 220 failed, at 296 MiB. No element was lost in any.
- **Groups.** At a node and an edge, a reader could not change another's group: plainly, with `FORCE`, under `ONCE`, in a transaction or in a script.
- **Undo.** Nine keys with lapsed, removed, added and later TTLs came out as the manual says, and a second run changed nothing.
- **The disks' tests.** Five of seven faults that were put in failed a test. Two did not: the room without the stream's own bytes, and the usual stream sized by the figure for groups. The old cluster test had read the usual size. Each now has a test.
- **By reading, a filled disk is excused even while another voter is down.** Writes then stop where a trim might have made room. It is left so, since a trim is for good and a voter may be silent for a second.

## Left open, or not tried

- An undo goes by values. A later write that left the same value is undone too, as the manual now says.
- A table without a header whose columns are swapped cannot be told from one that is meant so.
- A group that is far behind still makes snapshots and backups as large as what it holds.
- Not tried: streams over 600 MiB, distance between regions, voters with shares, a forced recovery under a follower, exports from S3, and an export's memory.
