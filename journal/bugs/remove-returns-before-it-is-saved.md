# `perch member remove` succeeded before the voters had saved the removal

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** Two voters went to one, under writes. The voter that was left had a slow disk, and was killed just as the command returned. The operator had thrown away the other's folder.
The first then waited for the removed voter for ever, in eight runs of eight. Only a backup of its folder brought service back. No answer was wrong.

**Cause.** The command returned once the change was released. A disk learns that the change is chosen only afterwards, and until then a restart needs a majority of the former voters.
The removed node waited for that before it stopped (`removalIsSaved`), but the command did not.

**Fix.** The command waits for the same thing, which the leader's status shows as `members_unsaved`.

A tester of this fix found that a second command, after the first was interrupted or had given up, said "not a member" at once. The operator could take that for leave to delete the folder. It now waits for the save before it says so.

**Tests.** `sim.TestARemovalIsOnDiskWhenItsCommandReturns` and `TestARemovalIsOnDiskWhenARepeatFindsNoMember`, each with a mutant.

**Cost.** The command takes about one sync and one round trip longer. If a majority cannot save the removal within its 30 s, it fails, and says that the node's data is still needed.
It does not wait for a leader of an earlier release.
