# A rebuilt voter left a gap that others could fill

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** The keeper was emptied while the others' requests to S3 hung. It skipped the log that it lacked, and they never stored it.

**Cause.** Twelve rounds of silence passed for proof that no voter had that log, and nothing filled a gap.

**Fix.** The heartbeat names the newest gap that its node cannot fill. A voter that has that log takes the duty, and stores it.

**Tests.** `keeper.TestAVoterThatMissedItsTurnFillsTheGap`, with the mutant `vault/any_voter_fills_a_gap`.

**Cost.** That takeover begins an unfinished full backup again.
