# A witness that was briefly away comes too late, and every key with a TTL is deleted

Status: fixed.

Found by a tester of the [hold on time](../held-time.md), on real processes.

**How it showed.** Two voters of three restarted with clocks a year ahead. The third had a right clock, and was cut off or paused for their first 4 s. Nothing was ordered until it was back. Then none of 100 bans of 30 days was left.

**Cause.** A newcomer waited for a witness only in the 3 s after it was first sure, and only if it had read that voter's clock by then. The two took the wrong time from each other, and the first chores beat the witness's motion.

**Fix.** The 3 s count only while the log runs, which a process knows by seeing its own Join chosen. Until they are over, it gives no date if a voter's clock differs. Nor does it while a voter is unread, unless that one is silent and the log runs without it. The wait ends for good once all voters agree.

**Attempts that failed.**
- Only a new leader waited for an unread voter. A follower dates writes too.
- The wait counted from when the node had a leader. A node that restarts follows the leader on its disk, though that process is gone.

**Tests.** `sim.TestR41AWitnessThatWasAwayComesFirst` and `clocks.TestANewcomerWaitsForAnUnreadVoterUnlessTheLogRunsWithoutIt`. The mutants are among those of R41.

**Cost.** A node that starts refuses TTLs until it has read each voter that it hears. If one's clock differs by over 2 s, it refuses them until 3 s after it has joined.

**What remains.** If the others can order writes without the witness, as after clean stops, they do not wait for one that is away.
