# Upgrades that roll (R29)

## The problem
Each change of format so far needed the whole cluster stopped. Peers refused any other version, and opening a data folder raised its format, so there was no way back either.

## The design
A build has a range of *feature levels*; this release has 0 to 3, of which 0 to 2 are released and frozen. The cluster's level is state in the log. `protocol/version` describes the four steps: offer, raise, the check at the raise's slot, and the level on every write, message and checkpoint.

## Options
| question | chosen | the other choices |
|---|---|---|
| Who raises the level? | The operator, with `perch upgrade`. `perch status` and an alert remind them. `perch init` does it for a new cluster. | Raising it once the last node has restarted closes the way back just as the new build first takes the whole load. A setting that holds it off must be remembered beforehand. A timer closes it at night. |
| Where is "every node has it" judged? | In the log, at the raise's slot. | At the leader, from what peers last said: a node that goes back a moment later has already been counted. |
| How does the log learn a build? | A write of its own, in the process's sequence. | The first draft put it in the join. But `perch recover` makes joins on behalf of other nodes, which would then have counted as old until their next restart. |
| Do two peers agree on a version for their connection? | No. The handshake only refuses ranges that do not overlap. | Messages pass through relays, which decode and encode them. What two ends have agreed says nothing of the node between them. So new messages wait for the cluster's level too. |
| How does the state machine learn the level? | The leader orders a command that sets it. So it is in snapshots and backups, and every replay switches at the same command. | Asking the replica, which differs between a live run and a redo after a crash. |

## What the first drafts got wrong
- **Stopping at the raise is too late.** An old build would receive later entries before it knew the raise to be chosen. It saves entries by encoding them again, which drops the fields that it does not know. The new build would then start on a log that differs from its peers'. So each write names its origin's level, and an old build drops the whole message and stops.
- **The sender's level is not enough.** A leader can pass on such a write without having seen the raise chosen. `TestR29GoingBackWhileTheRaiseIsInFlight` arranges that.
- **Refusing a new command at its origin is not enough.** A script can call it, and every node runs the script. Below its level, it is unknown to scripts too, with the old build's error.
- **A failure in the redo at start counts as damage,** and the node would have set its good data aside. So the store checks the level before that.

## What remains possible
A node that goes back while `perch upgrade` is in flight stops, and says to run the newer build. If all nodes go back at that moment, all stop. No answer is wrong, and their data is whole.

## Evidence
- Nine scenarios in the simulator, and 13 mutants.
- 100 chaotic seeds in which nodes change builds at random: the level was raised in 46, and an old build stopped in 24. None failed.
- `TestAnUpgradeRollsUnderLoad` builds this source again with one more command. Under checked load it rolls forward, goes back after a `kill -9`, rolls forward and raises the level. No request fails. The old build then refuses its folder, the cluster and a backup.
- `kv.TestReleasedLevelsKeepTheirResults` replays about 6,000 entries for each level, and compares them with what the release that froze it recorded. Those of level 2 include deferrals, dated watches, reads on full disks and `FORFEIT`.
- At level 0 the new fields are zero, and take no bytes on the wire or the disk.

## Not built
No build yet drops a level, so `Range.Oldest` is checked only in the handshake. The first release that raises it must also found clusters at that level, and refuse older folders.
