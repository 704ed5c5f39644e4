# Keys that are deleted during a snapshot may not give their room back

Status: open.

Found by the developers, while they mended or reread related code.

**How it showed.** A store on a nearly full disk offered a snapshot, and 200 values of 40 KiB were then deleted. The room stayed scarce while the offer was held, as it must, since the peer needs those values.
If they were the only keys, or all keys were flushed, the room came back once the offer had ended. If they lay among 6,000 small keys, it did not, and another sweep changed nothing.
A node goes on refusing writes that add data while its room is scarce. No data is lost. We tried this on the store alone. A backup holds the same kind of view.

**The cause.** The sweep (`store/space.go`) carries the deletions down to Pebble's last level, where the open view keeps the old values beside them. A later sweep has nothing more to carry down, so it rewrites no file.
Pebble rewrites such a file by itself only if deletions are about a tenth of it.

**The way on** is to give the disk more room. Let a snapshot or a backup end before you delete keys to make room. An offer ends a minute after the peer last used it.

**The test** is `store.TestKeysDeletedDuringASnapshotGiveBackRoomAfterIt`.

**An attempt that was taken out again.** We let the sweep wait while any view was open, and the room then came back in all three cases. But older garbage would then stay for the whole of a transfer,
which is when a disk is most likely to fill, and Pebble's own compactions can still carry deletions down. A whole fix has to rewrite the files of the last level that a view has kept values in.
