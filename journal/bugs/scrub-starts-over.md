# A node that restarted often never scrubbed its last files

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** A node with 21 files of log ran for 2.2 s at a time. Damage in one of the last was not found in ten runs. It is now found in the second.

**Cause.** Each start began at the first file.

**Fix.** After each 8 MiB the scrub saves its place in `SCRUBBED`, and a pass begins there. It goes from new files to old ones, so that new files cannot keep it from the rest.

**Tests.** `store.TestShortRunsScrubEveryFileInTurn`, with a mutant.

**Cost.** At most one small synced write a second, during a pass. Damage to the first files is found later: in the fifth of those runs, in place of the first.
