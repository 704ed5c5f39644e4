# Forwarding reads

## The problem

A read that the gate refused went through the protocol's loop on both nodes, one message each, and one at a time on each untagged connection.

- A node that woke from a freeze refused 328,000 reads that a neighbour could have answered. Three bounds did that: 16,384 reads in flight, 400 ms in the loop's queue, and a rule that a crowded node forwards nothing.
- When `regional`'s readers moved, read p99 was 644 to 741 ms. A connection made one forwarded read in each round trip until the planner caught up.

## From edge to edge

`protocol/forward` now has both ends, and the loop only tells it once a beat which peers hold a lease. Reads that gather before a goroutine gets to run share a message.
The transport did not change. One thing in the loop did: while it naps, it leaves peers' sockets unread, so it does not do that while reads are being forwarded.

No read is refused for their number any more. Each user has a window, and the rest wait. The server already stops reading a connection that has too many unanswered.
Waits are measured on the clock that stands still in a freeze.

The loop used to admit forwarded reads by their estimated work. Now a read may take 64 KiB of values. A larger one is asked again, four at a time for each user, and the rest go through the log and its admission.

## Keeping R20

| option | verdict |
|---|---|
| One batch in flight for each connection | Right, but up to two round trips for each read. Not built. |
| Each batch as one read of many keys | On hot keys it starts afresh, and in the end goes through the log. Not built. |
| The responder keeps a stream for each connection, with numbers and gaps | State to repair after every lost message. Not built. |
| **Send at once, and check afterwards** | Chosen. The responder numbers reads as they arrive. The asker throws away an answer whose number is out of order, and asks again. |

`regional` has a case that no responder can take whole: reads of the moved prefix, which only the old region answers, alternate with reads of the reader's own prefix, which only it answers.
A local read between two forwarded ones is made after both are back. That is right if its values have not changed since the second left, which the gate can tell from its count of revealed writes.

Our first version sent a locally answerable read along only once a refused one arrived behind it. The scenario showed 33 to 40 ms over a round trip of 20: such a read waited for one trip, and
then made another. Now it leaves on arrival or not at all.

Reads that alternate between two *remote* responders, neither of which has all the keys, still take a round trip for each change.

A review found that followers had no regard for the 64 MiB of replies that may wait for a client. A pipeline of 10,000 values of 16 kB, read at 200 Mbit/s, lost 3,999 of them.
Followers now leave only while their replies are expected to fit in 8 MiB. One whose reply finds little room is asked again in its turn.

Two of the ten mutants survived their first scenarios, which missed the race by a few milliseconds. Both scenarios now hold the write back by force.

## Measurements

These are from a 32-core machine with a load average of 65 to 160, so the generator was late and **every run is void**. They show sizes, not targets met. "Before" is e86d86d. No answer was wrong.

| | before | after |
|---|---|---|
| reads refused by a node that wakes from 3 s, at 130,000 keys a second, three trials | 291,133, 334,908, 290,656 | 0, 0, 0 |
| `regional`, `in-order`, read p99 in ms, in turn | 671, 882, 752 | 164, 229, 250, 162 |
| 130,000 keys a second, all forwarded to a neighbour, `tagged`: read p99 and `PING`'s, in ms | 59 and 17; 86 and 15 | 16 and 9.0; 49 and 27 |
| the same, `in-order` | not run | 18 and 8.2; 18 and 7.0 |

Two more rounds of the last two rows, beside other load of ours, saturated the machine for both versions: p99 was up to 1.9 s, and the generator dropped requests.
The aim of two `PING`s plus 3 ms is therefore not shown. `regional` now costs about one round trip to the old responder, for the second in which the planner catches up.

    perch bench --workload regional --client in-order --mixed-pipelines 10 --keys 200000 --reads 20000 --writes 2000 --duration 20s --max-clock-offset 1ms

For the last rows, pin all keys to `use-1` and the other regions, and give `perch bench --regions use --skip-load` a cluster file without `use-1`.

## What is left

- One peer's reads are run one after another, so a read from the disk delays the rest. On the loop it delayed everything.
- A peer's held reads are not charged to their user, as a client's are. The gate bounds the time that it spends on them in each round.
- A node that is still empty forwards nothing, since it does not know its cluster.
