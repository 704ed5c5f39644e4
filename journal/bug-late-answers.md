# Some answers come late

Status: partly fixed.

Three promises had gained exceptions: a write is answered within 4 s (P52), a key ends within 1 s of its time (P43), and no one user can take all of a node's time (P76). We reproduced each on simulated time. None gives a wrong answer.

## Fixed: a write behind a scan or a read of the log

**How it showed.** Replies keep their order, and `SCAN`, `KEYS`, `DBSIZE` and reads of the log were never cut short. So a write behind one had no reply for as long as that took, and behind `XREAD BLOCK 0` for ever.

**Fix.** Such a read now gives up when the first write behind it is 3.2 s old, as other reads do (`server/barrier.go`). It gets `NOLEASE`, or if it is a blocked `XREAD` the null of a time-out. The write gets `TRYAGAIN`, as it did before, but in time.

**Test.** `server.TestASlowReadKeepsNoWriteWaitingBeyondThePromise`.

**Cost.** A scan that takes over 3.2 s fails if a write waits behind it on its connection.

## Open

Each has a test that is expected to fail. We tried no fix, for the reasons given.

| what is late | why | why it stays | test |
|---|---|---|---|
| The writes of a pipeline beyond its first 16,384 commands or 16 MiB. With no write released, the next was answered after 6 s. | The node does not read them until earlier ones are answered, which bounds its memory. Their 4 s count from then. | To answer them in time it would have to refuse them, and that would also fail every bulk load that takes over 4 s. | `server.TestEveryWriteOfALongPipelineIsAnsweredAsPromised` |
| Another user's `DBSIZE`, by 2 s, behind one `DEL` of 2,000 keys that are only on disk. Other scans and reads of the log wait in the same way. | A scan shows a prefix of the log, and passes through the log to find it. Every earlier write must have run, and the deletion reads each key from disk. | An earlier prefix would miss other users' writes, which are acknowledged past the deletion. | `sim.TestAMassDeleteHoldsUpNoOtherUsersScan` |
| The last of 100,000 keys that fall due together, by 1.8 s. | The leader ends at most 16,384 keys or 1 MiB of them every 250 ms. | That pace keeps a mass expiry from holding up writes, and any pace is too slow for some number of keys. | `sim.TestManyKeysThatFallDueTogetherEndWithinASecond`, with 8,000 long keys |
