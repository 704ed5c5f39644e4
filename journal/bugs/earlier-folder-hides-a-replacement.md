# `perch recover` cannot warn of a replaced voter whose folder is an earlier release's

Status: fixed.

**The fix.** A process that has put itself in `data/PROCESSES` now takes an even number. All earlier releases took odd ones. So any log shows which processes would be on their folder's list, and the command warns of a folder, however old, that lacks one.
A cluster that has just been upgraded has only odd numbers in its log, and gets no warning. `TestR14RecoverNamesAReplacedVoterOfAnEarlierRelease` is an ordinary test, with the mutant `R14/listed_process_is_a_stranger_to_any_folder`.
If the folder has no list and the replacement also ran under an earlier release, nothing on any disk tells the two apart. That is a recovery on an old disk.

The rest of this page is about the recovery that was replaced. Its tests and mutants may have gone with it.

Found by testers of the fixes to recovery, on real processes.

**How it showed.** A voter was replaced under its name. Against the guide, its old folder was then started and used in a recovery, while the replacement went on with another voter. `perch recover --yes` gave no warning, and the log forked.
It takes a folder that has not saved a record of its processes:

- One of 5f1066c or earlier, until it has joined under this release and synced once more. With syncs of 100 to 300 ms, a kill just after `joined` was soon enough.
- One of 7facdf9 whose `data/PROCESSES` is deleted before it has joined under this release.

**Cause.** [The check for a replacement](replaced-voter-still-consents.md) asks whether a process ran on this folder. Such a folder does not know. If it has received the replacement's `Join`, it holds just what it would had that process been its own.

**What was tried.** We took every process of such a folder for a stranger, as the mutant `R14/unknown_past_raises_no_alarm` does. The command then warned of good folders too, and `--yes` could not recover a cluster that had just been upgraded.
A warning that every voter gets tells the operator nothing beyond the command's usual question, so we did not keep it.
Two narrower cases are fixed: [a deleted file](missing-processes-file-hides-a-replacement.md), and [a record that was saved seconds late](joined-but-history-unsaved.md).

**The way on** is in the guide: never recover with a node that you have replaced under its name.

**The test** is `sim.TestR14RecoverNamesAReplacedVoterOfAnEarlierRelease`, which is expected to fail.
