# Exports, and undoing a deploy

**The problem.** The only way to see old data was to restore all of it into a scratch cluster, and nothing took keys back into a live one.

All figures are from five nodes and the command on four cores of a machine whose load was 30 to 140. They vary twofold between runs. No quiet machine was measured.

## Where the keys come from

| option | verdict |
|---|---|
| `SCAN` and ordinary reads | Not of one position. |
| Download a backup, and pick the prefix out | Costs the whole cluster, and needs the right to everything. It is what `--from` does. |
| **The node walks the prefix in a snapshot of its store** | Chosen. With shares, the same call merges the keepers' ranges (R38). |

The node writes the JSON, and the command only unpacks and saves it: 0.12 s of its CPU for a million strings. A second format between them would have saved the node little, since the walk costs more.

| keys | export | its memory | import, no distance | import, `kestrel` |
|---|---|---|---|---|
| 10 among 2.6 million | 0.06 s | | 0.05 s | 1.6 s |
| 1,000,000 strings, 102 MB | 1.8 s | 61 MB | 6.9 s | 9.9 s |
| 300,000 strings with TTLs | 0.9 s | 61 MB | 5.4 s | 8.2 s |
| 300,000 hashes of 8 fields | 1.1 s | 61 MB | 10 s | 16 s |
| a list of 1,000,000 | 0.3 s | 61 MB | 5.6 s | 120 s, then **14 s** |
| a hash of 1,000,000 | 1.1 s | 61 MB | 8.3 s | 71 s |
| a sorted set of 1,000,000 | 1.5 s | 61 MB | 30 s | 72 s |

The command takes 60 MB to do nothing. A `tree.Forest` keeps each page that it reads, so the node opens it anew every 256 KiB.

A tester saw an export go on for 40 s while the only keeper of a share was frozen. That is no hang: a sender waits 25 s for such a keeper, and the command a minute for a sender that is frozen itself. But the next two tries went by the first one's list of ready nodes, and waited for each frozen one in turn, which added 16 to 25 s. Each try now asks anew, and those two take 2 s (`TestAnExportEndsThoughAShareIsFrozen`). That test first allowed a minute in all, as I had overlooked the frozen sender.

## The file

- **Pairs, and not objects,** for hashes: a field may be binary, and a JSON name cannot be.
- **Deadlines, and not lifetimes:** a ban must not grow by the file's age.
- **A due key stays in.** Closings take no position, so leaving it out would give one position two exports.
- **The checksum is of the meaning.** One of the bytes would refuse a file that Windows has saved.
- **Sorted keys** let the check find a repeat, `--mirror` find extras and `--undo` find differences, all without memory.

## Loading

It shares the writer of [moving in](moving-in.md): small keys in fenced transactions, and large ones built in a spare key and renamed. Plain strings go by `MSETFENCED`.
Keys that the file lacks stay by default. An import from Redis fails on them instead, but here they are the expected case: the purchases since.

A part that the cluster finds too much work is halved. No real collection has needed that yet: 26 with members of up to 1 MiB did not.

**The worst gap was a long list across regions.** Its parts go in turn, and had 2,000 elements each. By bytes alone they have about 9,000, and 120 s became 14.
**Next was plain JSON Lines,** at 7.9 to 9.4 s of CPU for a million keys, where tabs took 1.3. With `jsontext` in place of `encoding/json` it takes 3.0 to 3.4 s, and the import 6.3 to 8.4 s for 10 to 18.

**What failed.** I took the 71 s of a large hash for the fixed bound on bytes in flight, and paced typed writes by their latency instead (bc5850743). It stayed at 71 s.
Small keys got slower, in three runs each: 10.1 to 11.6 s for 8.2 to 9.1 with TTLs, and 16 to 34 s for 16 to 18 as hashes. Another client's write p99 was 160 to 510 ms with it, and 170 to 320 without. So it is gone.

**What stands in the way.** A hash and a sorted set both ran at 14 writes a second across regions, with either bound. That points to the node's window of *estimated* work for one user, which prices each member as a walk of its own. I read that in the code, and did not measure it.
Without distance, a sorted set costs each node 15 µs a member: it comes in order of score, so each lands on another page of names. A hash comes in the order of its pages, and takes a third of the time that it does shuffled (8 s for 24).

## Undo

Replacing whole keys loses a purchase in the same hash as the damage.

| option | verdict |
|---|---|
| Compare with a fresh export, and write the difference | A write between the two is lost. |
| `WATCH`, read, compare and replace the key | Gives up on any key that has changed since, which is every active player. |
| Invert the log's entries | Needs old values, which it lacks, and the log for that long. |
| **Compare and set each member in a script** | Chosen. It was not enough by itself: see [the proof](#proof-before-each-write). |

On five real nodes it undid 60,000 hashes, and 60,000 fields of a hash of a million, in 16 s and under 100 MB. The leader was killed meanwhile, and all 60,000 later purchases stayed.

Three traps each have a case in `TestAnUndoKeepsWhatWasWrittenSince`: a field must not bring back a key that was deleted since, an old deadline must not end a key that was made anew, and a key must not be empty for a moment, and lose its deadline.

**Not done.** Good writes within the span are undone too. Telling them apart needs each write's user, from the log. Counters are not merged, since nothing says that a number is a sum.

### A later write of the same value

This is the design of 0.11 (09ef4bda), which the next section replaces.

A player buys the very item that the deploy had granted. The field then has what the later export has, and the undo took it away without a word.

| option | verdict |
|---|---|
| Keep each member's last position in the store | Costs every write, for a rare command. |
| Read the whole log's commands | It would show an `SADD` that changed nothing too. But it needs the right to read all keys, and a second reading of every command's arguments. |
| `WATCH` each script's keys while the stream is read | It would close the race below, but starves on the keys of active players. |
| **Read the prefix's effects since the later export** | Chosen. What has had a put since is left and named. |

Removals need no reading, since a unit that was absent and is again has had a put. The undo's own puts do no harm to a second run: those units have their old values, which is checked first.
A client may write between that reading and a script. So the stream is read on afterwards, and a put of a value that this run has undone is named. That one may have been set back.

**What failed.** A second run named strings whose deadlines the first had set back: in a script, the effect of `PEXPIREAT` on a string is a whole `SET`. So the old value is checked first. I also passed over a client's lone `EXPIRE`, until a mutant survived: its effect is no `SET`. One in a script or a transaction does count as a write.

**What is left.** An `SADD`, `ZADD` or `SET NX` that changed nothing is not in the prefix's stream, and counts as a read. A removal, or a change of a list, that repeats the deploy's while the undo runs is not named.
Beside a sole voter on four shared cores, an undo read a million later `SET`s of new keys in 7.3 s, with a peak of 318 MB, in one run. It holds a hash of each unit that was written since, and of each that it undoes. If the log is trimmed or has no effects, it warns and goes on, since the default may keep only minutes.

### Proof before each write

Testers found [ten ways](bugs/undo-writes-without-proof.md) in which that design lost or missed data. It wrote unless it recognised a later change. Now it writes only with proof that no later write has *named* the unit.

| option | verdict |
|---|---|
| Read the whole log in the command | It needs the right to read every key, which a team that may undo its own prefix lacks. It also sends every value of every prefix over the network. |
| **A node tells the hashes of what each entry names** (`XINFO NAMES`) | Chosen. It takes 8 bytes for a name, and the right to read the prefix. |
| `WATCH` each batch, and name what was written meanwhile | An `SADD` that replies 0 ends no watch, so that purchase is lost, and only named. A stricter `WATCH` would change every transaction. Any write to a busy hash ends it, so such a key is never mended. The Go client has no `WATCH`. |
| A table in the state with each name's last position | Every write of the prefix would save a record, for as long as a killed run had left it on. |
| **A watch on the batch's names** (`FENCEWATCH`) | Chosen. One function says what an entry names, for the watch and for the reading. So each ended watch takes a change out of the batch, and no key starves. It is a second number of the run's fence, so a superseded run writes nothing. It needs level 5. |

**Which log?** An export from backups has no `logid`, and a restore that lost nothing has a new one. So an export now has a hash of the stream through its position, and each reading goes on from the hash at which the last ended. It is the SHA-256 of the running hash. That hash itself is XXH3, from which the reader of one prefix could work out the writes to another.

**Its own writes.** A script names all of its keys, so a first run would protect every key from a second. Each script ends with a mark that is made from the two exports, and entries with that mark name nothing. Another undo's writes count like any client's.

**Deadlines.** A file's passed deadline proves that its key has ended only if nothing has named that deadline since. Otherwise the key is compared like any other. `EXPIRED` protects a key, since what has its name now may be another. So does an `EXPIRE` whose time had passed.

**What failed.** My first judge of the seeded test wanted a name for every unit that differs at the end. It failed on about a quarter of 60 seeds, each time for a member or a TTL that a client had written after the deploy's had gone with its key. The judge now knows that case. No run has lost a later write.

**What it costs.** On `kestrel`, on four cores of a busy machine, it undid 60,000 hashes and 20,000 fields of one more, while a client wrote other fields of them all. It named nothing, and took 14.6, 14.6 and 18.9 s. In turns with those, 09ef4bda took 11.8, 14.0 and 13.9 s. It now has 32 batches in flight, and not 16. While no undo runs, a write pays one test of a length.

**What is left.** A script protects all of its keys, and one in `bull:` or `asynq:` the whole group. So a shop that sells through scripts gets more keys named. A hash that clients have emptied member by member, and filled again, gets back the members that the deploy took.

## Text

`bulk` watched the raw bytes of UTF-16 for half a pair, beside the decoder. Now the decoder stands alone, and U+FFFD in tab-separated text is a doubt, as it was in the other formats. So `--literal` loads such a file, with U+FFFD for the half.
Of 94 variants of three samples, one was misread: a table without a header whose columns were swapped. An export in another Unicode normal form is refused as edited, which is right, since its keys differ.
