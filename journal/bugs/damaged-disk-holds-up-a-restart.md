# Three voters with one damaged disk do not restart by themselves

Status: open. A fix was undone.

Found by a check of power cuts on real processes, by someone who did not write the rule.

**How it shows.** All three voters lose power, and one comes back with a damaged disk. It sets its data aside, and the cluster waits for `perch recover`. Nothing is lost. The manual used to say that a restart outvotes such a disk.

**Cause.** A restart needs one whole disk more than a majority, which is all of three.

**The attempt.** In 7089e072, a majority of whole disks was enough beside a voter that had set its data aside.
A test of that change by someone who did not write it, `damaged-disk-lets-a-removed-voter-restart-an-old-log`, forked the log in five runs of five. A removed voter, a damaged disk and an old disk with its old file restarted unasked, and served stale reads. In one variant only one of today's three voters was bad.
The extra disk is also what keeps a removed voter from completing an old quorum. A fork is worse than a wait, so the change was undone.

**What is left to try.** The damaged node could vouch for the voters that it last saved, and for how far its log went, if that much can be read. That does not help if it was itself removed while down.

**Test.** `sim.TestR14ThreeVotersRestartBesideADamagedDisk` is expected to fail.
