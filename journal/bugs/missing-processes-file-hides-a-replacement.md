# `perch recover` did not warn of a replaced voter whose `data/PROCESSES` was missing

Status: fixed.

Found by a tester of the fixes to recovery, on real processes, in one run.

**How it showed.** A voter was replaced under its name, and its old folder lost `data/PROCESSES`. `perch recover --yes` then went on with the old folder, said nothing, and forked the log. With the file intact or damaged, the command names that voter and fails.

**Cause.** A missing file passed for the folder of an earlier release, which [the check for a replacement](replaced-voter-still-consents.md) cannot judge, and so passes over.

**Fix.** When a node joins, it also notes in its log's database that it keeps that file (`Boot.SavedHistory`). A folder with the note and without the file remembers no process, like one whose file is damaged.
So the command names that voter and asks, and with `--yes` it fails.

**Tests.** `sim.TestR14RecoverNamesAReplacedVoterThatHasLostItsHistory` and `store.TestALostHistoryIsToldFromOneThatWasNeverKept`. Each has a mutant.

**Cost.** One more key, in a batch that is synced anyway. Earlier releases pass over it, so the format is unchanged. If the file is deleted from a good folder, the question is needless until the node has rejoined.
A folder that last joined under an earlier release has no note. That is [an open bug](earlier-folder-hides-a-replacement.md).
