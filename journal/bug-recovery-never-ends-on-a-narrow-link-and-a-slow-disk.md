# A forced recovery may never bring service back on a narrow link with a slow disk

Status: open.

Found by a tester of the fixes to recovery, in the simulator.

**How it showed.** Six of 1,493 random restarts, recoveries and heals had no serving majority after 280 s and eight runs of `perch recover`. All six were recoveries by a bare majority, on good disks.
Links carried 70 to 500 KiB a second, and one disk took 0.5 or 1.5 s to sync. The simulator reported no fork, but those runs did not check the data.

The smallest case has two voters of three, a link of 70 KiB a second, syncs of 1.5 s and no unchosen writes. It fails in about half of its seeds. With a wide link it passed 16 runs of 16.

**Cause.** We have not traced it. It is older than [the detour in a restart](bug-restart-stalls-on-one-bad-link.md), and [the fix for a related case](bug-bare-majority-changes-ballots-for-ever.md) did not end it.

One more case was seen once, and may be the same. In a bare majority with one voter's links at 130 KiB a second and 2 MiB of writes, some voters had no lease after 60 s.

**What was tried.** No fix.

**The way on** is to mend the link or the disk, or to stop the voters and use `perch backup folder`. We have not tried either in this state.

**The test** is `sim.TestR14RecoveryEndsOnANarrowLinkWithASlowDisk`, which is expected to fail.
