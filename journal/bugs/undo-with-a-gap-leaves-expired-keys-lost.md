# With `--accept-gap`, an undo left the keys that a deploy's TTL had ended

Status: fixed.

Found by a tester of the new undo, on real processes. No release had it. The tester also noticed that the change had moved this case out of the test without a log.

**How it showed.** None of 20 such keys came back, and each was said to have been written since.

**Cause.** The undo took a passed deadline for a key's end only with proof that nobody had renewed it, and a gap leaves no proof.

**Fix.** Across an accepted gap it assumes that end for a key that is to come back. The write then finds out whether the key is there, and a renewed one is left and named. Where the assumption would mean that there is nothing to do, no write would check it, so proof is still needed.

**Test.** The case "given a short life" is back in the undo's run without the log, in `bubble/cluster/undo_test.go`.

**Cost.** A key that a client renewed and then deleted, both within the gap, comes back. That is the risk of which the flag warns.
