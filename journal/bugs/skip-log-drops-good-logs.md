# `perch backup folder --skip-log` dropped the good logs with the damaged one

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** Three voters crashed, and one folder's log was damaged. The command refused and suggested `--skip-log`. With the flag it reported success,
and the restored cluster had none of the last 20 acknowledged writes, though two of the folders had them in good logs.

**Cause.** `Salvage.open` passed the flag on for every folder. There was a second fault beside it. Only the log says which of a folder's states is current, and without
it the lowest number was taken. If the node had stopped just after it installed a snapshot, that was the state which the snapshot had replaced.

**Fix.** Each folder is opened with its log, and without it only if that proves damaged. The command names each log that it skips. A copy's log is neither compacted nor
measured in the background, so its damage comes back as an error and cannot end the process first. Without a log, `Store.latestState` takes the whole state with the highest slot.

**Tests.** `node.TestSkipLogStillUsesTheGoodLogs` and `store.TestACopyWithoutTheLogTakesTheLatestWholeState`. Both fail without the fix.

**Cost.** A damaged folder is opened twice.

**Second reading.** On real folders we removed the log's folder, emptied it, and removed its write-ahead files. Each was refused without the flag. With it, the backup reached the same position as with both logs whole.
