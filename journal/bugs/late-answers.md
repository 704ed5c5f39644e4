# Some answers come late

Status: partly fixed.

Found by the developers, who had noted it before this list of bugs was begun.

Three promises had gained exceptions: a write is answered within 4 s (P52), a key ends within 1 s of its time (P43), and no one user can take all of a node's time (P76). We reproduced each on simulated time. None gives a wrong answer.

## Fixed: a write behind a scan or a read of the log

**How it showed.** Replies keep their order, and `SCAN`, `KEYS`, `DBSIZE` and reads of the log were never cut short. So a write behind one had no reply for as long as that took, and behind `XREAD BLOCK 0` for ever.

**Fix.** Such a read now gives up when the first write behind it is 3.2 s old, as other reads do (`server/barrier.go`). It gets `NOLEASE`, or if it is a blocked `XREAD` the null of a time-out. The write gets `TRYAGAIN`, as it did before, but in time.

**Test.** `server.TestASlowReadKeepsNoWriteWaitingBeyondThePromise`.

**Cost.** A scan that takes over 3.2 s fails if a write waits behind it on its connection.

## Fixed: a long pipeline while no write is released

**How it showed.** A node reads no more of a connection that has 16,384 commands or 16 MiB unanswered. With no write released, those timed out after 3 s. The next were then read and started, and timed out after 6 s, and so on.

**Fix.** If a write times out while its connection is not being read, the writes that wait in the input have waited as long. They now get `TRYAGAIN` at once (`RefuseUnread` in `protocol/sequence`).
The first of them begins an ordinary refusal, which takes the rest of the pipeline with it. None of them was started, so each reply is true.

**Test.** `server.TestEveryWriteOfALongPipelineIsAnsweredAsPromised`, which failed before. It now also tries 49,152 writes, and checks each reply and that the next pipeline is taken.

**Cost.** A bulk load by pipeline that meets a stall of 3 s has more of its writes refused. It already had thousands that failed.

**A second reading** found that the fix could refuse a write on a healthy cluster. If the unread input had no write, the refusal waited for one, and took the connection's next pipeline however much later that came.
It now lapses once the input has run out. See `server.TestALongPipelineThatTimedOutCostsNoLaterWrite`, in which a write a minute later got `TRYAGAIN`.

## Open

It has a test that is expected to fail.

| what is late | why | why it stays | test |
|---|---|---|---|
| The writes of a pipeline beyond its first 16,384 commands or 16 MiB, while writes succeed but slowly. At 1.5 s a write, the 32,769th was answered after 4.5 s. | The node does not read them until earlier ones are answered, which bounds its memory. Their 4 s count from then. | To answer them in time it would have to refuse them, and that would also fail every bulk load that takes over 4 s. | `server.TestEveryWriteOfALongPipelineIsAnsweredAsPromisedByASlowCluster` |

**Keys that fall due together are no longer late.** The last of 400,000 was removed [1.1 s late](../write-tails.md#keys-that-fall-due-together), and any pace is too slow for some number. [One closing](../closed-time.md) now ends them all.
`sim.TestTwelveTimesAsManyKeysThatFallDueTogetherEndWithinASecond` asks what a client sees, where it asked what was stored.

**A faster expiry was tried, and taken out.** The leader went on after 50 ms, and not 250, whenever it had left keys that were due. The test then passed, with 0.6 to 0.7 s.
But on real processes it cost leases. These are two runs of each, with five nodes on four cores of a busy machine:

| keys that fall due together | pace | the last key was late by | other keys' slowest write | leases that lapsed |
|---|---|---|---|---|
| 100,000 | as it is | 1.9 s | 0.3 s | not counted |
| 100,000 | faster | 0.8 to 0.9 s | 0.4 s | 0 and 1 |
| 400,000 | as it is | 6.5 s | 0.4 s | none |
| 400,000 | faster | 4.3 to 4.6 s | 0.9 s, and some were refused | 10 and 16 |

Any user who may set a lifetime could then have stopped everyone's local reads, which is worse than a key that ends late.
The faster pace [has since come back](steady-writes-outrun-expiry.md), with a guard for the leases.

**A scan behind another user's deletion is no longer late.** A `DBSIZE` waited 2 s behind one `DEL` of 2,000 keys that were only on disk. Such keys are now [loaded before their command enters the log](../log-order.md), and it takes 80 ms. See `sim.TestAMassDeleteHoldsUpNoOtherUsersScan`.
