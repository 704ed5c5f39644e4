# A key that full disks have hidden returns

Status: open. It is mended, from feature level 5, for a step that was seen in the last day.

Found by the author of [the fix that hides such keys](full-disks-refuse-reads-of-expired-keys.md).

**How it shows.** The disks have no room to end keys, and the cluster believes clocks that are ahead. A read finds a key absent. The clocks are set back, and the key is there again.

**Cause.** Such a read saves only the log's clock, and that follows the voters' clocks back. [A hold](../held-time.md) only put this off until the step was believed.

**What is mended.** The log keeps the last step that it has believed. A read that cannot end a key is refused if the key is due only by that step (`Hold.MayTakeBack`). That covers deadlines up to a day after the verdict.
A scan took that refusal for the end of its keys, and left them out. It now fails too. The same could happen at a node that had not yet heard of a hold.

**What is left.** The error is older than a day, or no node saw it begin. A read then has three choices:

| | what stands against it |
|---|---|
| End the key | That takes the room which is kept for deletions, and once [filled every disk](expiry-fills-every-disk.md). |
| Refuse | Nothing tells such a time from a right one, so every cluster with full disks would refuse every expired key, and the scans that find what to delete. To keep the doubt for ever would do that to each cluster that has once had a true correction. |
| Hide it for good | Without its name, that ends all keys that are due before it, by a time which is then known to be wrong. |

So the key returns, and lives until its true deadline.

**Cost.** For a day after a believed step forward, full disks refuse reads and scans of keys that expired within the size of that step.

**Tests.** `kv.TestFullDisksHideNoKeyThatWouldReturnIfAStepWereTakenBack` and `server.TestAScanLeavesOutNoKeyThatTheLogRefusesToEnd`, each with a mutant. `kv.TestAKeyThatFullDisksHideDoesNotReturnAfterDaysOfAWrongTime` is expected to fail.
