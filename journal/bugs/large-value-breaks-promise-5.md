# One large value holds up its node's writes for over a second

Status: partly fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
One `SET` of 1 MB was sent to a lightly loaded cluster at real distances, and the leader paused 50 ms later. That node's writes resumed after 2.7 s. With no fault at all, the value cost two takeovers.

## The cause
A megabyte takes a quiet TCP connection about seven round trips, on each of its two legs. Probes and echoes wait behind it, so voters took the leader for sick. The next leader had to send it again, on connections as cold.

## The fix
The leader's reports say when a write of over 42 KiB is not yet chosen. Voters then allow its probes eight round trips more (`largeWriteExcuse`).
`TestOneLargeValueUnseatsNoLeader` in `internal/lab/sim` failed before. On real processes the pause now costs one takeover. The other nodes resumed after 0.54 s, and the value's own node after 1.6 s.

## The second fix: windows that are open
The rest was slow start, behind which a node's small writes waited too. CUBIC forgets a window that is not used, but BBR keeps it. So far lanes now have BBR, and each new log lane to or from a voter
sends fillers until its window holds the largest value (`transport/opening.go`). Only the timing of bytes changes, so no answer can.

| real processes, `kestrel` distances | before, ms | after, ms |
|---|---|---|
| 1 Gbit/s | 1,615, 1,634 | 604 to 654 in nine runs; 952 in one that shared its cores with another cluster |
| 100 Mbit/s | | 727, 750 |
| 50 Mbit/s | 1,710 | **1,488, 1,414** |

`TestBehindALargeValue` in `internal/lab/takeover` is that case, and demands the 1 s with `-idle`. `TestALaneToAVoterIsOpenedWithFillers` and the tests beside it in `internal/peer/transport` run always.

## The third fix: parcels
A value of 512 KiB or more now [reaches the voters on another lane](../parcels.md) before it is ordered. On real links of 30 Mbit/s, its node's writes resumed after 0.59 s in place of 1.9.
`TestLeaderPausesBehindALargeValue` in `internal/lab/sim` passes.

## The fourth fix: smaller parcels where UDP is blocked
If a far voter is reached by TCP and the log is quiet, a value gets a parcel from 42 KiB on. Only such networks pay its round trip. `TestLeaderPausesBehindAMiddlingValueOverTCP` now passes, with 40 to 400 kB.

A stream of such values at first unseated a healthy leader. The leader counted them as large writes although only their hashes took the log's lane. So the excuse for large writes
was spent by the time that whole values met that cold lane. A write whose parcel the voters hold no longer counts (`wentAhead`).

## The fifth fix: all of a burst
Values that come within 50 ms of one that found the log quiet [go ahead too](../narrow-links-after-a-fault.md#other-stalls-mended-at-the-same-time). `TestLeaderPausesBehindSeveralMiddlingValuesOverTCP` now passes.

## The sixth fix: the rest take turns
Values beyond 4 MiB from one node in 8 s have no parcel, and all went whole at once. That broke the promise over datagrams too: behind 12 MB on links of 125 Mbit/s, the node's writes resumed after 1.1 to 1.9 s.

Such a value now waits until the node has no more in flight than the log brings in a write's time (`Gauge.HoldsLarge`). Links stand by for a few times that rate, so a takeover can send it all again at once, and a stream still speeds up by itself.
Where a voter is reached by TCP, it also waits for the parcels before it. `TestLeaderPausesAmidABurstOfLargeValues` and `TestLeaderPausesBehindFiveLargeValuesOverTCP` failed before.

**The cost** is a slower burst. On real processes at `kestrel` distances, nine values of 1 MB at one node take 1.6 to 2.3 s, where they took 0.8. Of thirty, 3 to 6 fail, where 14 to 23 did.
Near voters need the turns too: without them, a takeover at 28 ms took up to 1.25 s (`TestANearLeaderPausesAmidABurstOfLargeValues`).

| tried | result |
|---|---|
| Never send one whole, and wait for the parcels' budget | Not built. A node could write only 0.5 MB of large values a second. To free a parcel once its write is chosen would lose the next message that names the same value. |
| A budget of 8 MiB | Five or eight values took 0.53 s, and nine 2.1 s. It only moves the limit, and doubles what every voter must keep. |
| Wait for up to 2 s, behind the parcels | On `far`, up to half of a burst of 15 MB timed out. A value now waits only while the rest can still be written in time (`TestABurstOfLargeValuesIsAllWritten`). |

## What is still open
That last rule lets a burst of over about 10 MB go faster than a takeover could repeat it. `TestLeaderPausesAmidTheLargestBurst` has 16 MB, and is expected to fail. The other choice is to refuse writes that now succeed.

Where UDP is blocked, a megabyte takes a cold connection seven round trips. A node can then still take over 1 s on links of 50 Mbit/s or less, if the kernel has no BBR, or in a lane's first 3 to 7 s.

## The cost
A leader whose log is stuck, but whose reports pass, is replaced at least 1.5 s later if a large write is waiting. One that has stopped is not.

An opening sends 2 to 5 MB, once for each connection. On a narrow link it makes a queue of up to about 100 ms for a moment, and does so again every ten minutes.

## What failed
The fixes for [two sick voters](two-sick-voters-pass-the-lead-for-ever.md) and [a leader without a majority](leader-without-a-majority-is-kept.md) at first made this worse: 4.8 s and three takeovers.

The first openings doubled their fillers in each round trip, on top of the lane's messages, and left every far lane with BBR. On links of 15 Mbit/s that were 70% full, they overflowed the queue, and the median write took 0.7 s
in place of 0.27. BBR's bursts after a takeover lost reports too, and one takeover took 9.9 s. Fillers now grow by a quarter, give way to messages, and stop at a queue, and a narrow link goes back to CUBIC.

## A test that was changed
`TestWritesResumeSoonAfterALongPromiseWasLost` now sends its 2 MiB as 64 values in place of 32. With large values the first ballot lasted until they were chosen, so no promise was long, and its mutant survived.

**Second reading.** One client could keep a sick leader with this excuse. The leader's log was 1.2 s late, and values of 44 KiB came so often that one was always unchosen. Every write then took 1.5 s for as long as that lasted, where 580e070 had
replaced the leader in 0.3 s. The excuse now ends once large writes have been unchosen for 4 s without a break (`hasLargeWrite`). `TestAStreamOfLargeValuesKeepsNoSickLeader` and the mutant `stalls/large_writes_excuse_ends` show it.

That mends only a thin stream. At five such values a second, the excuse for a full link takes over, and the leader was still there after 40 s. `TestALateLeaderHasABusyLogOfLargeValues` showed that.
It passes now that [a wider link to the next leader ends that excuse](one-pause-stops-writes-for-minutes.md#the-excuse-for-a-full-link-kept-bad-leaders).
A leader whose log is dead is replaced after 2.5 s amid large values, against 0.5 s without. One that pauses is replaced as soon as ever.

The old workload of `TestWritesResumeSoonAfterALongPromiseWasLost` still passes, and is a case of it again.
