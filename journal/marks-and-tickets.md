# Marks for batches, and one rule for every read

A slot now holds up to 512 commands, and slots run in log order. The old gate was built for the opposite. It kept an object for each marked key, under
64 locks, and visited it three times: to mark, to reveal and to unmark. Because writes could run in any order, a read of several keys needed chains, streaks
and cursors to find an instant at which its values were right together, and could still fail to find one.

## The rule
A read takes a ticket, waits until that slot is applied, looks, and checks that no slot wrote its keys meanwhile. `gate/read.go` has the argument.
The design had tried it in a model first: 400,000 random interleavings gave no wrong answer, and each of six deliberate faults gave one.
In the simulator, log order without streaks or cursors had passed 1,500 seeds.

We departed from that design in three ways.

| the design | what was built | why |
|---|---|---|
| A lone read of one key is not checked after its look. | Every read is. | Then no read shows a slot that is half applied, so one reading of the clock serves a whole packet. The counter of revealed writes, which every untagged read loaded, is gone with its guard. The check is two loads unless a slot ran meanwhile. |
| The loop removes marks, after it has published `swept`. | Nothing is removed key by key. | See below. `swept` is now the front of a queue. |
| Receivers find a batch's keys off the loop. | `Mark` takes the keys, on the loop. | All of marking now costs less than the design had allowed for the loop's part. |

A held read of several keys used to need the lease again after its wait. It no longer does: its instant is in the past, and the ticket covers that.
In return, a held read of one key now goes elsewhere if a flush or a snapshot has closed the gate when its turn comes.

## The index
| option | |
|---|---|
| A flat map from a key's id to its slots, under locks | The design's choice, at 0.2 µs a write against 0.6 in its trial. It visits each key twice, and a reader that loses its core holds up the loop. Not built. |
| Lists of entries joined by pointers, which the collector frees | A dead entry keeps its whole batch alive, and that batch's links keep others. So each must be cut, which is a second visit. Not built. |
| **A queue of entries joined by numbers** | An entry never changes, so readers take no lock. Freeing is dropping a page of 256. |

Three things followed from entries that never change.

- A hot key can no longer remember its newest mark in effect. Its list has leaps instead, each with the earliest stamp that it covers. We first meant to
  search by halves, but stamps are not in order: some writes have none, and a new ballot goes over old slots again.
- Exposing a mark is marking its keys again.
- A slow look needs the marks that were applied meanwhile. A node keeps about the last 65,000, which is 0.2 s at 275,000 writes a second. A look that takes longer is made again, and in the end
  by the applier or through the log. To let each reader hold on to its pages would have been exact, but a stuck one would then keep memory without bound.

Buckets now go by the secret id. So a key with another's public hash shares nothing with it in the gate, which closes what [that bug](bugs/collision-shows-writes.md) had left.

## Figures
From `go test ./internal/protocol/gate -bench .` on four cores of a busy AMD EPYC virtual machine, one run each, in ns. The flood keeps 80,000 of a million keys marked.

| | 18a8f9c | first version | with a byte of key bits in each bucket |
|---|---|---|---|
| mark and apply a key, 250 in a slot | 535 | 114 | 67 |
| the same, one in a slot | 946 | 360 | 236 |
| read a key in that flood | 117 | 166 | 82 |
| hold and resume a read of a key with 250 marks | 378 | 512 | 429 |
| four cores read one key whose stamp is not yet in effect | 70 | 13 | |
| four cores read a key without marks, beside some that have them | 6 | 11 | |
| the same, eight keys | 87 | 61 | |

The first version made reads in a flood slower, which we had not expected: a third of them followed a bucket to another key's entry, and missed the cache.
Two rows are still worse. A held read searches twice, and a read of a quiet key now computes its secret id whenever any write is in flight.

On simulated time reads wait as long as before. One connection on three hot keys has a median of 41.6 ms and a p99 of 50.7 with either gate. Of the eight other results that
`-short -run 'R20Waits|SeveralHot|ReadsOfSeveral|AnySkew'` prints, none moved by more than 2 ms.

On real processes, five nodes and the generator shared four cores, so every run is void. None gave a wrong answer. `hot`, 40,000 reads and 3,000 writes a second, p50 and p99 in ms:

| client, bound | before | after | `PING`'s p99, before and after |
|---|---|---|---|
| `in-order`, 50 ms | 48.0, 61 | 47.8, 84 | 12, 15 |
| `tagged`, 50 ms | 1.0, 52 | 1.2, 53 | 7, 7 |
| `in-order`, 1 ms | 2.0, 22 | 1.7, 14 | 21, 14 |
| `in-order`, 50 ms, with 15,000 reads and 1,000 writes, twice | 38.6, 56; 38.2, 54 | 38.1, 52; 38.7, 53 | 8, 6; 7, 7 |

## Evidence
The simulator runs a node on one goroutine. So `TestConcurrentReadsAreNeitherTornNorStale` gives the loop, the applier and six connections their own, and checks about 170,000 answers against the log.
`TestTicketsMatchAPlainSearch` compares the index with a list. `stamps.pml` has lost its chains.

No mutant holds the order of two loads, as in `appliedPrefix` or `search`: the window is a few instructions wide. Only the comments there and the stress test guard those.

## For what comes next
- **An applier on its own goroutine** calls `Start`, `Finish` and `Resume`, and so runs the callbacks of held reads. Those of `onQuery` use the machine's scratch space and send a message, so they must first be moved
  off the replica. The loop must lift a flush's closure only after its `Finish`, and drain the applier before a snapshot.
- **A cache under sub-leases** needs the time at which a key's next mark takes effect. That is the earliest stamp among its unapplied marks, which the leaps already sum up. It must be taken with the ticket, before the look.
