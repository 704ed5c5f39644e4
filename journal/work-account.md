# The account of work

## The problem
Every node runs every write on the loop that renews its lease, and runs it again after a restart. The first release bounded one thing, the
bytes of values in a transaction, and admitted writes by their own size. Reviewers took every lease with legal commands:

| | cause | first release | now |
|---|---|---|---|
| 400 transactions with a `SUNION` of a 1 MiB set | An item was charged 1, and cost 48 bytes. Admission saw 368 kB. | on `kestrel`, 98 of 125 `SET`s and 54 of 125 `GET`s | 165 of 165 each |
| 64,000 pipelined `FLUSHALL`s | Each slot followed every unreleased fence. | down for over 80 s, 2,197 MiB at `--memory 1GiB` | no probe failed, 110 MiB |
| 2,000 values of 1 MB expire together | A chore read 256 whole values at once. | every lease lapsed, 19 probes refused | no lapse, none refused |
| a plain `SET` over a deadline, 50,000 times | The old entry stayed in the index. | 11.8 MB of state | 1.1 MB |

All numbers here are from one machine with a load average of 45 to 80 on 32 cores, unless they say otherwise.

## One account
Charges are made in `call`, where a command reads or stores, and the reply is charged by its length. Past its allowance a command finds no keys, and its changes
are dropped. So a new command is bounded without knowing it. `TestNoCommandEscapesTheAccount` runs each row of the table on hostile values, 13,000 commands
in all. It demands that allocation is within three times the charge, that the bytes touched are within it, and that the charge is within the estimate.

The slowest command within the limit takes 47 ms (`SINTER` of a set of 262,000 members with itself). An `MSET` takes 1.1 µs a key over all its stages.
To get there, hashes and sets are merged as they lie in their records, with no slice of items.

Entries without an allowance keep the first release's count of bytes. A test pins a digest of 3,000 replies and counts, taken on that release. Clusters poisoned
under it, and restarted on this code, held their leases and were well after 12 s (the flushes) and 15 s (the transactions).

## Admission, when the cost is not known
| option | why not, or why |
|---|---|
| Predict from the user's recent commands | Send cheap ones, and then 32,000 costly ones. They are in the log before the first has run. |
| A budget for each user in the state machine | It would be state that all of a user's commands share, so none could run out of order. |
| Estimate from the sizes that the keys have at the origin | Right, unless another node enlarges them meanwhile. |
| **The same, and write the estimate into the entry as its limit** | Chosen. A wrong estimate costs its sender an error, and nobody else anything. |

The first three were rejected by reasoning. The mutant `work/allowance` is the third, and with it a `RENAME` at one node makes 300 transactions from another time out.

An exact limit would fail honest commands that race with a growing value. So the k-th command in flight gets a k-th of the whole limit to spare. A quiet
user never meets its allowance, and the harmonic sum keeps the total near ten limits. The error is `ERR`, because some clients resend a whole pipeline after `TRYAGAIN`.

A command that does not fit waits for a second before it is refused. Otherwise an ordinary pipeline that builds one large set would mostly fail.

The old bounds on writes in flight were for the whole node, so one user at the bound shut out the rest. They now spare light users, up to twice the bound.
Released slots take turns by user. Without that, another user's slowest write behind a mass expiry is 2,144 ms in the simulator, and with it 173.

**The cost.** The origin parses each command once more, and looks at its keys. With all writes at one node, `Submit` was 20% of that node's loop before the parsed command's memory was
reused, and was not measured again. Against the first release, with other changes of the same time included, three nodes together used 35 µs of CPU for a `SET`
where they had used 29 to 32, 9.1 to 9.7 for an imported key (7.7 to 8.2), and 72 for an `HSET` (76 to 82). Rates varied twofold between runs, so they say little: the best were 86,000 `SET`s
a second (58,000), 105,000 `INCR`s (55,000) and 308,000 imported keys (291,000).

## What an account cannot see
Nodes differ in what they cache, so time on the disk cannot decide a result. It is scheduled instead: a released command reads one key a turn, and runs when it has them all.

Reading only a record's header was not enough, as the finding had warned. The first try still lost every lease in a mass expiry, and each of these had a part:

- The loaders that fetch keys ahead took 88% of the node's CPU, reading whole values again for each repeated chore. They now rest after a large one.
- The chore had no tariff, so it got the default and loaded whole values. A unit test found that.
- Freeing a cached value of 1 MB takes a millisecond, which no charge covered. The table now frees such values later.
- Pebble reads a whole value to give its header, 1 to 2 ms each. Leases held, but `SCAN` waits for all earlier slots, and 2 to 4% of another user's timed out. The machine
  now remembers the headers of large values, in 4 MiB. After a restart it has none, and `SCAN` can be that late again.

With commands at the limit back to back, a node on the busy machine lost its lease once in a 10 s run. Now a user rests after a long command for as long as it took, and such commands count
double toward its rate.

**Writes of many keys are not settled.** With 16,384 keys each, from 12 connections to nodes of two cores and 512 MiB, leases lapsed in five of six runs. Timing each stage showed rounds of 60 to
240 ms, in taking new commands and in running one. So a waiting command gives up its parsed form, a round spends 5 ms on new commands, and a write may name 10,000 keys. The row `many-keys` of the abuse test
then passed 4 of 9 runs, at load averages of 86 to 135. In the others a lease lapsed once or twice or the other user's `SCAN`s were late, and its `SET`s fell to 97.6% at worst. At 135, `costly-surprises` also lost a lease, and so did
`too-many-keys`, which puts nothing in the log. So the machine may be to blame, or the parsing of refused commands. These rows have yet to be run on a quiet one.

## The index of deadlines
A plain `SET` must drop the old deadline's entry, and should not read the disk. Looking only at memory would leave different indexes on different nodes, and only
the leader proposes chores. A sweeper would read the disk for ever. So a Bloom filter of 1 MiB says which keys may have a deadline, and only those are looked at. It has no false
negatives, so the index is exact. It is rebuilt only at a start, so after some millions of keys with deadlines most `SET`s of uncached keys do read the disk.
Entries that the first release leaked stay until they fall due.

## The simulator
A command takes half a nanosecond for each unit, a key can be on disk only, and a disk can have a rate and a backlog. A third of the random seeds vary these.
On the slowest hardware a `FLUSHALL` takes 4 s, which failed the promise of an answer in 3.5 s in 4 of 900 seeds. That time now counts as a stall does.
Receiving, marking and held reads still take no simulated time.

## Not done
- The search for due keys still wades through the tombstones of deadlines that were set and removed for one instant.
- Without users, all clients share one window and one turn.
