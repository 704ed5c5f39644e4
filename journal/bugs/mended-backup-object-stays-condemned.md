# A good copy of a damaged object was refused if it kept its date

Status: fixed.

Found by a test of the backups' fixes on real processes, by someone who did not write them.

**How it showed.** A damaged full backup was put back with `cp -p`. A restore that needed it still called it damaged.

**Cause.** An object counted as mended only if it was newer than the note of its damage. Nothing read it again.

**Fix.** A restore reads each condemned object that it could use, and takes it if it matches its receipt. The keeper reads them in turn with the others, and deletes the note of one that matches.

**Tests.** `rebuild.TestACondemnedObjectIsUsedIfItMatchesItsReceipt` and `keeper.TestACondemnedObjectThatIsSoundIsListedAgain`.

**Cost.** A restore downloads such an object once more. The keeper rereads none of over 8 MiB in turn, so the list and the status may call that damaged until its date changes.
