# Types, deadlines and watches without a cost to plain keys

Two things were not to change: a plain string key costs one byte beyond the table's own, and a `GET` costs what it did. Also,
commands run at release and out of log order, so whatever a command depends on must be named in its footprint.

## WATCH
The options were reasoned through, and only the last was built.

| option | why not |
|---|---|
| A version in each record | Four or five bytes on each of 200 million keys, and an absent key still has none. |
| A digest of the value, read locally | It misses a key that changes and changes back. |
| The last slot that wrote each bucket of hashes | It must be the same after a snapshot, so every write would save one more record; and strangers abort each other. |
| **`WATCH` as a command in the log** | Exact, and free for keys that nobody watches. It costs a round trip. |

Watches are forgotten by the horizon that `ONCE` tokens already had. A transaction carries the hashes of its watched keys as ties.

## Expiry
The first plan was to rewrite `EX` as `PXAT` at the origin, as Redis does for its replicas. Writing the origin's time into every
command instead keeps the stream as it was sent and the error texts right, and gives trimming by age its times, for six bytes an entry.

The chore names a key and its deadline, not a version: a key that has that deadline is due, whoever wrote it last. The index is on
disk, since a heap of every deadline would not fit the memory budget.

At first the leader's own clock said what was due, so a leader an hour fast would have ended every short ban. Renewals already
measure the voters' clocks, and deadlines now go by their median. A node that had only just started had no measurements yet, and refused all writes meanwhile.

That was not enough. The [check from outside](runs/outside-check.md) (J) saw keys end 3 s early while only four voters of seven ran: two of the four had slow clocks, and
when no majority agreed within a second, a node took the median of those that it heard. The options:

| | |
|---|---|
| Wait for a majority of all voters to agree | A cluster without NTP, whose clocks all differ, could never set a lifetime. |
| Date by the latest time that may be right, and end keys by the earliest | Nothing is refused, but one clock an hour fast makes a ban an hour longer, and `EXPIREAT` still ends a key early. |
| Keep the last agreed time | A node that has just started has none, which is the case that failed. And it drifts. |
| **Refuse deadlines, and end no key, while the time is in doubt** | Chosen. With *f* voters in a minority, the true time lies between the (*f*+1)-th earliest and (*f*+1)-th latest clocks heard. With all voters heard that is the median. The time is in doubt if either is over 250 ms from it. |

Writing the test found three more ways to a wrong deadline, each now a test that failed before. Readings from before a long cut had drifted with the node's monotonic clock (1 s after 100 s at 1%), so they
now count for 10 s. The same went for a node that woke from a pause. And a queue on a node's way in made every other clock seem behind by half the wait, so a difference within the round trip now counts as none.
Our first margin, half a round trip, left no room for clocks that really differ by 50 ms. And that rule brought a fault of its own: a node that woke
from 10 s took the answers that had waited for it as proof that its slow clock was right. So an exchange of over 1 s no longer counts. Below that, a wrong clock can still be out by one and a half round trips.
`TestAQueueMovesNoBan` began with a queue of 2 s, and was shortened to 0.9 s when that limit came in. It now has both, and one of 1.1 s: those over a second must be refused. Someone else checked that change.

A review then found four ways past the rule. One is mended: plain writes in doubt carried a guess as their time, and after a restart `log_max_age` went by it and trimmed
196 of 200 entries that were a second old. They now carry none. The other three are bounds on the assumption, which the documents state:

| | why it stays |
|---|---|
| A clock 1.3 s slow, behind a queue of 0.9 s, is taken as right. | No reading through that queue is better than 0.9 s. |
| One voter of three is an hour fast and stops, and 5 s later the leader steps to the same time. It counts the old reading, and ends every key. | Readings must outlast a restart, and no node can know that a silent peer was mended. |
| A reader lacks the log in which one voter became three, and that one is now slow. It dates keys by that voter alone. | To refuse lifetimes at any node that lags would refuse them under every heavy load. |

How long after its time a ban was still seen, in the simulator, worst of 20 trials (`go test ./internal/lab/sim -run Ban -v`):

| `kestrel` | `wide` | `far` | `kestrel`, the leader's or the origin's clock an hour out |
|---|---|---|---|
| 340 ms | 410 ms | 400 ms | 340 ms |

With real processes on `kestrel`, six bans of 2 s ended in another region after 2.24 to 2.40 s. Of 100,000 keys with one deadline, the last
ended 3.0 s late, since each round of chores proposed the keys still in flight again. Going on from where the last round stopped made it 1.9 s.

## GET got slower, and then did not
`BenchmarkPacketOf16` in `internal/api/server`: parsing, the gate, the command and the reply, without the socket or the real table. The
machine was busy, so times are the process's CPU, as minimum / median / maximum of nine alternating runs, and each pair is one sitting.
Instructions are by cachegrind.

| for one `GET` | before | after |
|---|---|---|
| first version, ns | 110 / 133 / 179 | 151 / 186 / 227 |
| final version, ns | 105 / 148 / 176 | 122 / 138 / 180 |
| final version, instructions | 1,969 | 1,935 |

The profile blamed returning a record's type, deadline and payload as one struct, which was copied through memory at each level. `GET`,
`MGET` and `EXISTS` now look at the record's first byte. Finding a command's keys had also stopped being inlined.

## A collection is one record
One key to mark, validate and expire, at the price of work in proportion to the size. `SISMEMBER` with members of 20 bytes, single runs:

| members | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| listing all items, then a binary search | 0.2 µs | 0.8 µs | 6.9 µs | 693 µs |
| walking to the middle one | 0.1 µs | 0.4 µs | 3.5 µs | 53 µs |

## DBSIZE counts
A running count would make a plain `SET` find out whether its key exists, which is a read from disk on the protocol's loop once the data
outgrows memory.

## Do the checks notice?
Each of these was put in by hand, and `TestSeeds` run.

| mistake | first seed that fails | how |
|---|---|---|
| Watches are not checked | 4 | The balances do not add up. |
| `FLUSHALL` lets later commands and reads go by | 58 | The history is not linearizable. |
| `XADD` does not wait for earlier slots | 6 | Saved states differ. |
| The chore ends a key whatever its deadline is now | 6 | The consumer objects. |
| A transaction is not tied to the keys that it only watches | 116 | Nodes give different replies. |

The last passed 400 seeds at first: with three accounts, any two transfers share one. It needed a write to a single account.
