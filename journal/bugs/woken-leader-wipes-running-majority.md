# A leader that woke from a freeze made the running cluster set its data aside

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** Two voters of three had recovered, and their leader froze. The other came back on an old disk, and recovered with the third voter. They acknowledged writes.
When the leader woke, both set their data aside, and no node served again. In the simulator that happened in 4 seeds of 4.

**The cause.** A node sets its data aside on a leader's proof that a majority has replaced it. That proof had no date and no addressee.

- The leader counted its partner's last report, which had waited in a socket all through the freeze. The time at which a report is read says nothing of its age.
- The proof was a flag that applied to whoever read it. One that arrived late was applied to an era that had not existed when it was sent.

**The fix.** `Report.Replaced` takes the place of the flag, and names the ballots that the proof is about. A leader names a ballot only when a majority has answered a renewal that
it sent after it first heard of that ballot (`prevailsOver` in `replica/era.go`). That rests on the order of events, and on no time limit.

**The tests.** `TestR14WokenLeaderSetsNobodyAside`, with the other side running and with its partner down, and `TestR14LateProofSetsNobodyAside`. The mutants are `R14/proof_is_fresh` and `R14/proof_names_its_ballot`.

**The cost.** A node that has to set its data aside does so about one round trip later. Reports have one more field.

**What we did not do.** A node could refuse to yield while it hears a majority of its own. That fails when its partner is briefly down, and two sides with different members would then never come together.

**Second reading.** We tried by reasoning a stale report beside a fresh answer to a renewal, and an answer meant for an earlier process of the leader. Neither gives a false proof. We did not try it on real processes.
