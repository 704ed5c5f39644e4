# Testing collections, large values, gathered saves and the table's loan

Someone who wrote none of it read [the changes since dd46bdd5](../collection-costs.md), and tried them on real processes. All nodes of a run shared four cores of a busy machine, so times are rough.
**No answer was wrong, and no nodes differed. One user could hold up all writes for seconds, and in one way still can.**

## What broke
Each figure is from one run. The trigger is a hundred `LREM key 0 ""` in a pipeline, behind a write that gives the key 140,000 empty elements. Each is too much work, so it removes nothing, and the next costs as much.

| before the removals | another connection's longest `SET`: earlier | 538e0fde | mended |
|---|---|---|---|
| 500 KB of pushes and a `RENAME`, on `perch dev` | 2.9 s at dd46bdd5 | three `UNKNOWN` or more | 1.2 s |
| a `RENAME` alone, on two nodes | 10.0 s at a24aee12 | 4.4 s | 0.2 s |
| a `RENAME` through another node, on `perch dev` | not run | not run | [two `UNKNOWN`](../bugs/underestimated-commands-hold-up-all-writes.md) |

- **A removal reserved a sixteenth, and was granted the whole.** Scripts do that too, but the log's account bounds them, and it counts no granted work. A removal is now granted what it reserves, and the account covers the rest.
  That alone changed nothing in the first row, since the account lets 25 such commands run. So a removal that may be too much work reserves it all again.
- **A `RENAME` of a large collection counted only its record** as growth of the new key. It now counts as a `COPY` does.

Pushes with pops of ten ran at 2,660 to 2,670 requests a second before and after, in three runs each.

**Estimates that are short.** `LREM` behind pushes cost 1.06 of its estimate for elements of one byte, and 1.38 for empty ones. `SPOP` of two-byte members cost 1.9. The account covers that, and no client's `LREM` failed.
The test that had been given two-byte elements ran at level 0, which has no account. It now runs at a level that has one, with all three sizes.

## What held
| run | checked |
|---|---|
| Pipelines on collections that turn large and small, with failing and endless scripts, transactions, `RENAME`, `COPY` and expiry. Nodes were killed, all at once too, and emptied. One cluster had shares, and one was upgraded from a24aee12 under load. | 434,000 replies and 1,400 dumps were Valkey's. None of 249,000 local reads of large collections saw half a write. A run after the fixes added 152,000 and 106,000. |
| 24 clients pipelined values of 0.5 to 768 KiB, by `SET`, `ECHO`, transactions and scripts. | Every byte of 18,000. |
| The feed's effects, replayed into Valkey, beside clusters restored to 17 positions. | One differed, in a key that the load gives 30 ms to live. The replay left deadlines out, so that is the likely cause. |
| Twice 2.2 million writes with short lifetimes, with kills, and once with the stream trimmed to 64 MiB. | All nodes ended with just the lasting keys. 53 scans missed none, and 25 ranges of the stream had no gap. |
| Shares, with data beyond memory, through restarts, a snapshot and `FLUSHALL`s. | Over a million inputs were compared, and none was contradicted. |
| The first two loads and the lifetimes, on one node with the race detector. | No race. |

**Memory,** with shares, cold keys, tokens and then large values. Nodes of 1 GiB peaked at 848 MiB, and those of 512 at 476. Those of 256 peaked at 293, against 270 at dd46bdd5.
One of 256 reached 329 as it took a snapshot under load, which is over the 320 that the manual allows. After be82191f7 it reached 308, in one run. Large values made such nodes collect 47 times a second, in both builds.

## Changed tests
- `TestEffectsAloneKeepAMirror` looks between a slot's commands, where no client can, so it rightly sees the slot's pages.
- The mutant of `pageSet.find` also hid a slot's pages, which another mutant does. It now hides only a command's own. Those of `run.over` and `run.outside` are as strict as before.
- The test of the collector's room asks for more than before. No test shows that a running node passes its loan to the store.

## Not tried
Two users with their own passwords, edges, `FLUSHALL` beside the comparison with Valkey, loss of power, and a hung disk under `SCAN`.
