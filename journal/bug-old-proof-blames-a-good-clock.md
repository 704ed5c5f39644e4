# An old proof against a peer's clock can make a good clock count as bad

Status: open.

Found by a tester of [the fix that brought it](bug-slow-links-clear-a-bad-clock.md), on real processes.

**How it shows.** One of three voters, 110 ms away each way, had a clock 200 ms behind. Its links became 6 ms slower each way, and it restarted with a right clock. Another voter then paused for 3 s.
The leader, whose clock had always been right, called it bad for the 24 s that were watched, in two runs of three. No answer was wrong. Such a node's reads wait for all of a write to their key, and its alert fires.

**Cause.** The leader keeps its proof against the peer, since no exchange over so long a link contradicts it. During the pause it has no majority on its side, and gives way. Afterwards it does not take its place back from a clock that is trusted.

**No fix was tried.** A node could drop its proof when the peer restarts. We kept the fix that brought this bug, since the stale reads were worse.

**What to do.** Restart the node that calls its clock bad.

**The test** is `clocktrust.TestAProofAgainstAMendedVoterBlamesNobodyElse`, which is expected to fail.
