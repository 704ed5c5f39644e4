# A takeover took 2 s when the first backup was down

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
Under 25,000 writes a second at real distances, the leader paused while its first backup was down, or together with it. Writes resumed after about 2 s.

## The cause
Only the connections to and from the first backup were kept ready, even if it was dead. The voter that did take over began in TCP's slow start.

## The fix
The ways between all voters are kept ready (`standBy`). For the ways to and from readers, the first backup that is not silent counts.

## The test
`TestWaysAreReadyWhenTheFirstBackupIsDown` in `internal/lab/sim` took 1,645 ms before. On real processes, on a busy machine, writes resumed after 904 ms in one run.

[A later check](../runs/outside-check-15.md) saw 1,093 ms once, on cores so busy that a write took 936 ms before any fault. We then paused the leader together with its standby four times, on `rough` at 5,000 writes a second.
Writes resumed after 679 to 708 ms.

## The cost
While the log brings over 28 KiB a second, each quiet way between two voters carries up to 1,000 tiny packets a second.
With five voters that is 12 ways, where it was at most 6. The number grows with the square of the voters.

**Second reading.** An idle cluster sends no fillers. By the code's arithmetic, a way carries one for each full packet of the log: 20 a second at 28 KiB a second, and the most from 1.4 MB a second on.
At about 100 bytes each with their headers, that is 7% of the log's rate on each way, and at most 1.2 MB a second among five voters. This was not measured.
