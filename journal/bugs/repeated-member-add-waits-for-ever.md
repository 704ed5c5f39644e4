# A repeated `perch member add` never ended, and gave a false reason

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The node already voted, and the operator could not reach the leader's admin port. After 90 s the command still said that the voters had yet to save the change.

**Cause.** `membersAreSaved` read the unreachable leader's empty status, and `Promote` has no time limit.

**Fix.** Every voter works out from the others' reports whether a majority has saved the members. Without the leader's status, `add` and `promote` take the word of any voter that already shows the node as voting. While they or `remove` wait for the save, they name an unreachable leader and its port.

**Not chosen.** A follower's word alone is not enough. Just after an order, it may speak of the members from before.

**Test.** `admin.TestAnAddEndsWithoutTheLeadersStatusOnceItIsSaved` fails without the fix.
