# A restart or a recovery stalled if one link carried reports but not the log

Status: fixed.

Found by a tester of the fixes to recovery, on real processes.

**How it showed.** Three voters restarted on good disks. One link passed reports and leases, but its connection for the log hung. If either end of that link owned the restart's ballot, no node served for minutes, or until the link was mended.
`perch recover` did not help. A link that dropped packets of over 1400 bytes did the same. Nothing was lost. In the simulator, a forced recovery by three of five voters stalled too.

**Cause.** A restart of three voters needs all three, and a recovery by a bare majority needs all of that majority. Only the voter at the far end of the link suspected the leader, which is too few to replace it.
That voter did not go round the link either, because R11 blamed a link only while the cluster was running. And a recovery did not even begin if a voter had to catch up over that link.

**Fix.** A voter that hears no joined majority now looks for a bad link too (`awaitsRestart` in `internal/replica/trickle.go`). It does so when for 2 s its probes have not come back, or the chosen slots that it lacks have not come.
The peer may only be waiting for a third voter, so the link gets a test of its own. The voter goes round it if another voter returns 512 KiB of ballast within 2 s, and this peer does not.
Only the way of messages changes. What is counted and chosen is as it was, and so are the formats.

| real processes, three voters | before | now |
|---|---|---|
| the log's connection hangs | stalled | serves in 4 to 8 s |
| packets of over 1400 bytes are dropped | stalled | 4 to 17 s |
| the connection hangs, and one end has 3.6 MB of unchosen writes | not within 70 s | 5 to 11 s |

The last row includes [the wait for a long tail](recovery-on-a-narrow-link.md), which no longer holds up a restart that has a way round.

**Cost.** A link that is busy with one long promise fails the test as a dead one does, and the detour then carries a second copy of the tail. In the simulator, with 12 MiB of unchosen writes and every link at 1 MiB/s,
a restart took 39 s, up from 27 s. At 700 KiB/s it took 55 s, up from 38 s. At 400 KiB/s, at 4 MiB/s, or with 2 MiB of writes, it took at most 0.3 s longer. Recoveries slowed by up to half in the same cases.

**The first fix caused a stall of its own.** A tester of the fixes to recovery found it, on real processes. While voters waited for `perch recover`, their probes went to a leader whose process had ended, and so never came back.
They gave up a narrow link that had nothing to carry, and the recovered majority then [changed ballots for ever](bare-majority-changes-ballots-for-ever.md). With one voter's links at 130 KB/s and another's syncs at 300 ms, 2 runs of 3 never served.
Such probes now blame no link (`stuckHop`), and that case recovers in about 4 s. A dead link is then tested only once the ballot has begun. That cost 2 s after a long tail, so in a restart the wait for old copies to drain is 2 s shorter.

An attempt that failed was to test links during the wait, and only put off giving them up. The ballast filled narrow links, and the late result condemned them as soon as the ballot began.

The tester simulated 1,493 random restarts, recoveries and heals, with links down to 70 KiB/s and syncs of up to 1.5 s. Those that the first fix had clearly changed were played again:

| against the code before any fix | first fix | now |
|---|---|---|
| clearly slower | 59 | 17 |
| clearly faster | 17 | 8 |
| newly without end in 280 s | 10 | 0 |

All that are still slower have narrow links or a slow disk. The worst went from 29 s to 222 s.

**Limits.** The test needs a third voter, so two voters alone still need their link. A voter tests only the first link of a detour, so a second bad link can still stall a restart.

**Not tried.** Voters could join a lone voter's suspicion, until the ballot falls to one with good links. That would not help a voter that must catch up before any ballot begins.

**Tests.** `TestR11RestartGoesRoundALinkWithoutTheLog` and `TestR11LaggardGoesRoundALinkBeforeARecovery` in `internal/lab/sim` fail without the fix. `TestR11WaitForARecoveryKeepsANarrowLink` fails with only the first fix.
