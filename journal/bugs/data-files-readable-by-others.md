# Every user of the machine could read the data, if the data folder existed with mode 0755

Status: fixed.

Suspected by the review that listed the bugs of 580e070, and then shown by the developers.

**How it showed.** A node was started on a folder with mode 0755, as `mkdir` makes one. `data/` inside it got that mode too.

**Cause.** Only the outer folder kept others out, and it got the mode 0700 only if the node created it.

**Fix.** At each start, before it opens the databases, a node gives `data/` and the folders that it has set aside the mode 0700. It leaves the outer folder alone, which may be
a mount point or hold other things. If the mode cannot be set, the node logs a warning and goes on.

**Test.** `store.TestOthersCannotReadTheDataInAFolderThatIsOpenToThem`, which fails without the fix.

**Cost.** A tool that copies the folder must run as the node's user or as root.

**Second reading.** On a real node, only two empty files lie outside `data/`. Backups and their scratch folders are made private too. We found no fault.
