# A backup folder that was mounted again had a gap, and the status showed none

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** The volume was unmounted for 10 s. Nothing written since could be restored, and `perch status` reported a full backup that lay under the mount.

**Cause.** The keeper took the mount point for a new location. When the volume returned, it ignored the old heartbeat, since that had its own name.

**Fix.** A location that has become empty is left alone for 20 rounds, with a warning. The heartbeat has a random identity of the location. One that has another identity, or has gone back, ends the shift, and the next lists the location and goes on from what is there.

**Tests.** `keeper.TestAVolumeThatIsMountedAgainHasNoGap` and `TestAVolumeThatIsRolledBackIsFilledAtOnce`, with the mutants `vault/a_volume_may_return` and `vault/a_heartbeat_may_go_back`.

**Cost.** After a location is emptied on purpose, backups pause for 20 rounds, and the warning stays for `keep`.
