# A forced recovery can end a dispute in favour of the altered data

Status: fixed.

Found in [a review of the last fixes](../runs/testing-the-last-fixes.md). It takes data that was altered, which is outside the assumptions. But R21 promises that neither side of a dispute answers until an operator has chosen one.

1. Voter S has altered data, C is a copy of S, and B is right. All three are in a dispute, and refuse clients.
2. B goes down, and S trims its log past B's. C dies, and B returns.
3. `perch recover` gives no warning. B is a founder, and takes S's snapshot, although S is in a dispute.
4. B now agrees with S, which ends their dispute. Reads at both return the altered value.

B keeps its own data in `damaged/`, so nothing is destroyed. Step 2 is rare, since the log grows slowly while clients are refused.

**Fix.** The command now names the founders that are in a dispute, and goes on only if the operator confirms, so the operator does choose. `--yes` is not enough.
Refusing outright would leave no way on where the only good voter needs a snapshot. Not counting a copy's agreement would prolong a dispute whose other side an operator has emptied.

**The test** is `TestR21ARecoverySettlesNoDispute`, with a mutant.

A second reader noted that the command can warn only of a dispute that some founder has recorded, and that the warning does not name the side that would win.
