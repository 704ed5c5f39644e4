# An old proof against a peer's clock can make a good clock count as bad

Status: fixed.

Found by a tester of [the fix that brought it](slow-links-clear-a-bad-clock.md), on real processes.

**How it shows.** One of three voters, 110 ms away each way, had a clock 200 ms behind. Its links became 6 ms slower each way, and it restarted with a right clock. Another voter then paused for 3 s.
The leader, whose clock had always been right, called it bad for the 24 s that were watched, in two runs of three. No answer was wrong. Such a node's reads wait for all of a write to their key, and its alert fires.

**Cause.** The leader keeps its proof against the peer, since no exchange over so long a link contradicts it. During the pause it has no majority on its side, and gives way. Afterwards it does not take its place back from a clock that is trusted.

**Fix.** A node that has seen the other clock give way keeps no proof against it: see [proofs against a clock](../clock-proofs.md).

**Tests.** `clocktrust.TestAProofAgainstAMendedVoterBlamesNobodyElse` and `TestAVoterMendedWhileOthersAreSilentBlamesNobodyElse`.
