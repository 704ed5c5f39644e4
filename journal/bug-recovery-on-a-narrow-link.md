# A forced recovery is slow if a link needs seconds for one voter's tail

Status: open.

**How it showed.** In the simulator, all disks were good and one voter held 2 MiB of unchosen writes. `perch recover` gives up after 30 s, and we ran it again each time.

| the link carries the tail in | as a promise | as a rescue | as a rescue in many messages |
|---|---|---|---|
| 2 s | 19 s | 17 s | 5 s |
| 4 s | 43 s | 39 s | 7 s |
| 6 s | 64 s | 57 s | 9 s |
| 12 s | 171 s | 150 s | 150 s |
| 25 s | over 390 s | over 390 s | over 390 s |

With a second or less, no recovery took over 11 s. The order of the voters' names matters, and the table has the worse one. No run lost a write or gave a wrong answer.

**Cause.** A promise travels in one message, and [so does a rescue](bug-failed-recovery-on-an-old-disk.md). The voters see no progress until all of it has come, so they suspect the attempt's leader and start another attempt.
That queues another copy behind the first. Their patience doubles each time, and in the end outgrows the queue.

**Why it is open.** We have not tried a fix. A rescue in many messages could lose an acknowledged write, which is worse. A voter could wait longer for a leader that it still hears,
but only one end of the link knows how much is on its way, and a leader whose link is dead must still be replaced.

**What to do.** Run the command again. If it keeps failing, stop the voters and use `perch backup folder`.

**Tests.** `sim.TestR14RecoveryOutwaitsALongPromise` and `sim.TestR14RecoveryOutwaitsALongRescue` are expected to fail. Of 16 seeds, all did with a promise, and 15 with a rescue.
