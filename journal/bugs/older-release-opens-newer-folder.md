# Going back to an older release dropped writes without a word

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** The first release, started on the folders of 580e070, served reads that lacked a third of the acknowledged keys at one node.

**Cause.** 580e070 added forms of log entry and left the disk format at 3. The first release took each such entry for unreadable, and skipped it.

**Fix.** The disk format is 4. A node still opens format 3, and raises the folder's format before it saves anything. Backups carry the same number, so b12bfda and 580e070
refuse both. The peer format is 7, so nodes that would run an entry differently refuse each other, and log which one to upgrade. We skipped 6, which unreleased builds used.

Nothing can protect a folder that 580e070 wrote and this release has never opened. The guide warns of that.

**Tests.** `TestOpeningAnOlderFolderLocksOlderReleasesOut` and `TestBackupOf580e070RestoresAndCannotGoBack` fail with the old number. `TestDataFoldersOf580e070Open`
opens folders that 580e070 wrote, with unsettled entries in a log, as `TestDataFoldersOfTheFirstReleaseOpen` does for b12bfda.

**Cost.** The upgrade needs the whole cluster stopped, and there is no way back but a backup from before it: see [the guide](../../docs/operations.md#restart-and-upgrade).

**Second reading.** We upgraded 27 real clusters of three to five nodes, from both releases, with clients writing before and after. Their nodes had been stopped in turn or killed at once, or had an old leader's leftovers, a late reader,
a change of members or forced recoveries behind them. No acknowledged write was lost, the nodes' data was equal, and no node reported a fork. The old backup of each was then restored, with the same result.
The old binaries refused the new folders and backups, also in 580e070's `perch backup folder`.

The guide had one trap. It said to empty the folder of a node that differs after all have stopped, but three voters no longer restart with an empty one: both clusters that we tried waited for `perch recover`.
It now has that node refilled before the stop, which worked from both releases, and says that every voter must be there.
