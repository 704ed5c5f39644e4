# Commands advised `perch init` while the nodes with data were down

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** Three voters were down, and only a new, empty node ran. `perch member add` said to form the cluster with `perch init`. That refused, so nothing was lost.

**Cause.** `Survey.Formed` went by the nodes that answered.

**Fix.** It names the silent nodes, and says to start them. Changes wait for those, as they do for a leader. A repeated `init` or `restore` also says now that an earlier run has finished.

**Tests.** `admin.TestNoCommandAdvisesInitWhileANodeIsSilent`, `TestFoundingID`.

**Cost.** Such a change fails after 30 s, in place of at once.
