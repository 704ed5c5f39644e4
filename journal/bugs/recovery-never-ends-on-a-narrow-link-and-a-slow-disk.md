# A forced recovery may not bring service back on narrow links

Status: fixed.

**The last fix** has two parts. A founder of a [recovery](../recovery-by-seal-and-commit.md) fetches from one source, with no deadline, and never has two copies on their way. That alone left 2 seeds of 8 without service after 280 s:
the laggard had turned from feed to feed in the 3 s before the command began. So a voter without a leader now keeps its feed unless another is 100 ms nearer. If that link carries no log, R11 goes round it.
`TestR14RecoveryEndsAfterALaggardCatchesUpOnNarrowLinks` is an ordinary test, with the mutants `R14/repeat_brings_no_entries` and `R14/laggard_keeps_its_feed`.

The rest of this page is about the recovery that was replaced. Its tests and mutants may have gone with it.

Found by a tester of the fixes to recovery, in the simulator. All the figures here are the simulator's.

**How it showed.** Six of 1,493 random restarts, recoveries and heals had no serving majority after 280 s and eight runs of `perch recover`. All six were recoveries by a bare majority, on good disks.
Links carried 70 to 500 KiB a second, and one disk took 0.5 or 1.5 s to sync. The simulator reported no fork, but those runs did not check the data.

We replayed five of them. Three had the first cause below, and one the second. In the fifth, two voters served and the third had handed back its lease because of its slow disk, as it should.

## Fixed: a slow disk in a bare majority

The smallest case has two voters of three, a link of 70 KiB a second and syncs of 1.5 s. It failed in 2 seeds of 8. It needs no recovery: a pause of the leader could start it too.

**Cause.** The recovery itself ended, but no ordinary ballot after it lasted. Each needs the slow disk twice: for its promise, and then for the first slots.
A voter adds up the time for which the leader is late, and suspects it when the sum passes four patiences (`watchLeader` in `internal/replica/suspicion.go`). The wait for the promise nearly filled that sum.
Probes then came back promptly, so after 1 s patience halved. The sum was now over its limit, and the voter suspected a leader that was no longer late.
In a bare majority the others must join it, and they did so before the disk had saved the slots. Patience swung between 1.6 and 3.2 s, and never grew further.

With a wide link service came back, but ballots often went on changing, and writes failed. We did not trace why the narrow link tips it over.

**Fix.** The sum halves when patience does. Only the timing of suspicions changes.

We replayed 359 of the tester's runs that have a slow disk and at most 400 KiB of large writes. Seven had no service without the fix, and none with it.
In the other 352, ballots still changed 20 s after service came back in 207 without the fix, and in 3 with it. Of 5,280 tries to write, 4,155 and 5,176 were acknowledged.

**Attempts that failed.** Doubling patience after a ballot that chose nothing left the smallest case stuck. Not halving it during such a ballot ended that case, but ballots went on changing under writes.

**Cost.** While patience is coming down, a leader that is often a little late may be suspected later. We did not measure that.

**Test.** `sim.TestR14RecoveryEndsOnANarrowLinkWithASlowDisk`, with the mutant `mended/less_patience_is_no_suspicion`.

## Open: a voter that must catch up first

Three voters of five are left, with links of 70 KiB a second, and one lacks 5 MB of the log. This needs no slow disk. Half of the seeds have no service after 280 s.

**Cause.** With no leader, a voter takes the log from the nearest peer that is ahead (`pickFeed` in `internal/replica/feed.go`). If two are equally near, jitter makes it turn from one to the other.
Each time that it turns back, the peer sends again all that it lacks, behind the copies that are still queued. In one run, a peer started 30 times in 29 s.
The voter catches up and the recovery begins, but its first slot waits behind those copies.

**What was tried.** A voter kept its feed unless another was 10 ms nearer. That passed the test's eight seeds. We left it out: it changes where every voter without a leader gets its log,
and there was no time to have it attacked. In particular, a voter might then keep a feed whose link carries no log.

**The way on.** We tried three in the two seeds of ten that stuck in a similar script.
- With the links mended, `perch recover` brought service back in 3 s.
- With the links left narrow, repeating `perch recover` did so after another 44 s in one, and 15 minutes in the other.
- A backup of the old leader's stopped disk, restored into a new cluster on good links, had every acknowledged key. That stands in for `perch backup folder`, which the simulator does not run.

**The test** is `sim.TestR14RecoveryEndsAfterALaggardCatchesUpOnNarrowLinks`, which is expected to fail.

One more case was seen once, and we have not traced it. In a bare majority with one voter's links at 130 KiB a second and 2 MiB of writes, some voters had no lease after 60 s.
