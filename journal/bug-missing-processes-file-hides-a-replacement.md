# `perch recover` does not warn of a replaced voter whose `data/PROCESSES` is missing

Status: open.

Found by a tester of the fixes to recovery, on real processes, in one run.

**How it showed.** A voter was replaced under its name, and its old folder lost `data/PROCESSES`. `perch recover --yes` then went on with the old folder, said nothing, and forked the log. With the file intact or damaged, the command names that voter and fails.

**Cause.** A missing file passes for the folder of an earlier release, which [the check for a replacement](bug-replaced-voter-still-consents.md) cannot judge, and so passes over.

**What was tried.** No fix yet. The tester proposed that the command say which folders it cannot check. A note in the log's database that the folder has had such a file would also tell the two apart.

**The test** is `sim.TestR14RecoverNamesAReplacedVoterThatHasLostItsHistory`, which is expected to fail.
