# Keys that are deleted during a snapshot may not give their room back

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** A store on a nearly full disk offered a snapshot, and 200 values of 40 KiB were then deleted. The room stayed scarce while the offer was held, as it must, since the peer needs those values.
If they were the only keys, or all keys were flushed, the room came back once the offer had ended. If they lay among 6,000 small keys, it did not, and another sweep changed nothing.
A node goes on refusing writes that add data while its room is scarce. No data is lost. We tried this on the store alone. A backup holds the same kind of view.

**The cause.** The sweep (`store/space.go`) carries the deletions down to Pebble's last level, where the open view keeps the old values beside them. A later sweep has nothing more to carry down, so it rewrites no file.
Pebble rewrites such a file by itself only if deletions are about a tenth of it.

**The fix** has two parts. Snapshots and backups no longer hold a view: they hold [links to files](../sorted-files.md), and the room comes back as those are removed. The sweep passes over a file that is still linked, and returns to it.
An audit still holds a view, and one follows each snapshot. So once no view is open, the sweep also rewrites each file of the last level whose properties count deletions or kept values.
Pebble has no call for that. The sweep deletes range keys over the file, of which the store has none, and compacts that deletion down.

**The tests** are `store.TestKeysDeletedDuringASnapshotGiveBackRoomAfterIt` and `store.TestKeysDeletedDuringAnAuditGiveBackRoomAfterIt`.

**An attempt that was taken out again.** We let the sweep wait while any view was open, and the room then came back in all three cases. But older garbage would then stay for the whole of a transfer,
which is when a disk is most likely to fill, and Pebble's own compactions can still carry deletions down. A whole fix has to rewrite the files of the last level that a view has kept values in.
