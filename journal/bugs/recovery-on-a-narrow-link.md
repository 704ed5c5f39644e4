# A forced recovery was slow if a link needed seconds for one voter's tail

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** In the simulator, all disks were good and one voter held 2 MiB of unchosen writes. `perch recover` gives up after 30 s, and we ran it again each time.
While fixing that, we found the same in a restart of all voters, which needs no command.

| the link carries the tail in | a promise, before | a rescue, before | either, now | a restart, before | now |
|---|---|---|---|---|---|
| 2 s | 19 s | 17 s | 7 s | 12 s | 7 s |
| 6 s | 64 s | 57 s | 15 s | 39 s | 15 s |
| 12 s | 171 s | 150 s | 28 s | 100 s | 28 s |
| 25 s | over 390 s | over 390 s | 59 s | 182 s | 56 s |

The order of the voters' names matters, and the table has the worst. The first two columns had one node's links narrow. The others have all links narrow, so the tail
must cross twice. No run lost a write or gave a wrong answer.

**Cause.** A promise travels in one message, and [so does a rescue](failed-recovery-on-an-old-disk.md). The voters saw no progress until all of it had come, so they suspected the ballot's leader and started another ballot.
That queued another copy behind the first. Their patience doubled each time, and only in the end outgrew the queue.

**Fix.** Only the sender knows how much is on its way, so its reports now say `LongTail` after it has sent a promise of 64 KiB or more. The ballot's owner says the same while it lacks that promise, or while a voter
lacks a long tail that the owner has proposed. Probes do not count as late while the leader says so. The excuse lasts as long as the tail would take at 64 KiB a second, and doubles when patience does.
It holds only while disks decide and no joined majority is heard. What is sent, counted and chosen is as it was. The code is `internal/replica/tails.go`.

**Cost.**
- A leader that falls silent is replaced as soon as before. But if reports pass and the log's lane is dead, the next ballot comes later: by 32 s for a tail of 2 MiB, and by over four minutes for 16 MiB.
  If only one link is dead, a voter [now goes round it](restart-stalls-on-one-bad-link.md) without that wait.
- Reports have one more flag. Earlier releases ignore it, and behave as before, so the peer version stays.

**Limits.** A link that carries less than 64 KiB a second still costs extra ballots. That is a quarter of the rate below which R11 gives a link up. With 2 MiB in 40 s, a recovery took 313 s and a restart 120 s.
With 2 MiB in 60 s, a recovery had not ended after 400 s. And the command still gives up after 30 s. Run it again at once, and the attempt goes on.

**Attempts.** A rescue in many messages was quicker, but could lose an acknowledged write. With an excuse that did not double, a recovery with 2 MiB in 40 s had not ended after 400 s. Nor had it while the promise
was repeated before the excuse had ended.

**Tests.** `TestR14RecoveryOutwaitsALongPromise`, `TestR14RecoveryOutwaitsALongRescue` and `TestR14LongTailCrossesEachLinkOnce` in `internal/lab/sim` fail without the fix.
`TestR14RestartGivesUpOnATailThatNeverComes` and `TestR14RecoveryReplacesALeaderThatIsCutOffWithALongTail` hold its bounds.
