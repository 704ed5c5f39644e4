# One large value holds up its node's writes for over a second

Status: partly fixed.

## How it showed
One `SET` of 1 MB was sent to a lightly loaded cluster at real distances, and the leader paused 50 ms later. That node's writes resumed after 2.7 s. With no fault at all, the value cost two takeovers.

## The cause
A megabyte takes a quiet TCP connection about seven round trips, on each of its two legs. Probes and echoes wait behind it, so voters took the leader for sick. The next leader had to send it again, on connections as cold.

## The fix
The leader's reports say when a write of over 42 KiB is not yet chosen. Voters then allow its probes eight round trips more (`largeWriteExcuse`).
`TestOneLargeValueUnseatsNoLeader` in `internal/sim` failed before. On real processes the pause now costs one takeover. The other nodes resumed after 0.54 s, and the value's own node after 1.6 s.

## What is still open
A node's writes keep their order, so its small ones wait behind the large one. `TestLeaderPausesBehindALargeValue` shows 2.2 s, and is expected to fail.
To keep promise 5, a value's bytes would have to travel on a lane of their own, and be ordered only once they have arrived. That was not tried.

## The cost
A leader whose log is stuck, but whose reports pass, is replaced at least 1.5 s later if a large write is waiting. One that has stopped is not.

## What failed
The fixes for [two sick voters](bug-two-sick-voters-pass-the-lead-for-ever.md) and [a leader without a majority](bug-leader-without-a-majority-is-kept.md) at first made this worse: 4.8 s and three takeovers.

## A test that was changed
`TestWritesResumeSoonAfterALongPromiseWasLost` now sends its 2 MiB as 64 values in place of 32. With large values the first ballot lasted until they were chosen, so no promise was long, and its mutant survived.

**Second reading.** One client could keep a sick leader with this excuse. The leader's log was 1.2 s late, and values of 44 KiB came so often that one was always unchosen. Every write then took 1.5 s for as long as that lasted, where 580e070 had
replaced the leader in 0.3 s. The excuse now ends once large writes have been unchosen for 4 s without a break (`hasLargeWrite`). `TestAStreamOfLargeValuesKeepsNoSickLeader` and the mutant `stalls/large_writes_excuse_ends` show it.

That mends only a thin stream. At five such values a second, the excuse for a full link takes over, and the leader was still there after 40 s. `TestALateLeaderHasABusyLogOfLargeValues` showed that.
It passes now that [a wider link to the next leader ends that excuse](bug-one-pause-stops-writes-for-minutes.md#the-excuse-for-a-full-link-kept-bad-leaders).
A leader whose log is dead is replaced after 2.5 s amid large values, against 0.5 s without. One that pauses is replaced as soon as ever.

The old workload of `TestWritesResumeSoonAfterALongPromiseWasLost` still passes, and is a case of it again.
