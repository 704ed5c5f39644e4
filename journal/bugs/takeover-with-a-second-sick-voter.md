# With a second sick voter, writes take over a second to resume

Status: partly fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
The leader of five voters paused. Writes resumed after 1.1 to 1.2 s if its first backup paused 300 ms later, and after 1.4 s if another voter's round trips were 800 ms longer than usual.

## The cause
Voters that had moved to the backup's ballot each had to hear that a majority suspected it too. The late voter's delay counted as distance, so it kept its lease and every write waited for it.

## The fix
A voter that named a backup, and finds it silent before it has led, names the next by itself (`backupHasStopped`). `TestBackupPausesJustAfterTheLeader` in `internal/lab/sim` failed before, at 280 and 320 ms.

The late voter [now loses its lease](one-late-node-stops-all-writes.md). `TestLeaderPausesWhileAVoterIsLate` took 1,369 ms before.

## What is still open
A backup that stops about when it begins to lead costs a second takeover, and the wait for its own lease to end. Each takes under a second, but the two together need not.
`TestBackupPausesAsItTakesOverFarAway` shows 1.07 and 1.18 s on `wide`, and is expected to fail.

We moved the backup's pause in steps of 50 ms, with one simulated trial each. Writes resume at most 590 ms after that pause on `kestrel`, 885 on `wide` and 860 on `far`, which is about what any leader's pause costs.
Counted from the first pause, the worst is 886, 1,384 and 1,369 ms. `TestWritesResumeWithinASecondOfTheBackupPausing` holds the second pause to promise 5.

**Tried, and taken out.** With a lease margin of 80 ms in place of 180, and a patience of 25 ms in place of 100, the worst on `wide` was still 1,262 ms. Such a margin [loses leases to every small hiccup](../lease-length.md).

No setting is likely to do it. On `wide` the backup can stop 500 ms after the leader, before any of its writes is released. The others must then miss it, tell each other, gather promises and send the log again.
That is four trips of up to 150 ms, on top of the patience, and 500 ms are left. Nor may they release a write before the backup's lease has ended, or it could serve a stale read.

If the backup stops 400 ms after the leader, writes resume at 1,192 ms. Its last renewal takes up to 130 ms to arrive, and that grant lasts 400. Word that it has ended takes 150 more.
That is 1,080 ms, however quick the second takeover is.

If it stops after 300 ms, writes resume at 1,066 ms. We traced that. Three voters are left, so the debt of each must end (R5), also that of `sae`, which is 300 ms from the backup.
`sae` grants its last renewal at 408 ms, for 455, and adds 50 (R1). That ends at 913, and the word takes 150 more to reach `syd`. The second ballot has its promises long before.

**Tried, and not kept.** A voter that misses the leader, or has just taken over, asked its far grantors for less. These are the waits on `wide` in four trials, in ms.

| such a grant's margin | second pause at 200 ms | at 300 | at 400 | reads that were not local after one pause, in two trials |
|---|---|---|---|---|
| 140 ms, as it is | 970 to 983 | 1,066 to 1,106 | 1,177 to 1,186 | 0 |
| 50 | 971 to 982 | 1,015 to 1,026 | 1,181 to 1,190 | 2 |
| none | 971 to 981 | 1,015 to 1,024 | 1,176 to 1,190 | 5 |

So even a grant with no margin misses the second, and ordinary takeovers then lose leases. We did not trace what holds the last 20 ms. On `far`, where all grantors are equally far, nothing changed.

## Two relatives, now fixed
**A pause just after a cut of the backup** took up to 1,052 ms on `far`, in about one trial of four. All backups are equally good there, so jitter reordered the leader's ranking.
The voter that had been cut off held an older one, and named another backup than the rest. A backup must now be 3 ms better to move up a place.
`TestFarLeaderPausesJustAfterItsBackupWasCutOff` passes, and `TestJitterDoesNotReorderTheBackups` holds the cause.

**A leader with narrow links.** Seed 28021646 of `TestProgressWhileFaultsLast` stalled two healthy voters for 4.17 s, against that test's 4 s. On `far`, the leader's links from those two turn narrow, and a third voter pauses 1.3 s later.
Two suspicions are too few. The others waited for 1 s after the pause to see whether they would last, although they had already lasted that long. They now wait half as long in that case (`TestOldComplaintsCountWhenAThirdVoterPauses`).
An earlier attempt always waited 0.5 s. Of 800 random cuts of links it shortened nine stalls, but turned one of 2.9 s into no service at all, so we did not keep it.

## The cost
A voter that loses sight of a backup in the midst of a takeover may start one ballot more.

**Second reading.** The fix was read, and nothing was found. The mutant `stalls/stopped_backup_is_passed` was added.
