# One start of a voter hid that its log had lost synced writes

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** Of three voters, one lagged, one was gone, and the third's log had lost its end. The operator followed "Lose the majority", and so first started what was left.
`perch backup folder` would have refused that folder before, but now took it without a word. `perch recover --yes` also went on. Either way, five acknowledged writes read as absent.
Two bad disks of three can lose writes. The fault is that a node knew, and the commands did not say.

**Cause.** The only evidence was that the state had counted more batches than the log held. The start's own batches made up the difference. [The same for a sole voter](sole-voter-serves-a-cut-log.md) had been mended.

**Fix.** The store notes the loss in the log's database, in the batch that drops the entries. The note stays until the node has joined, and so has caught up.
Until then `perch backup folder` refuses the folder unless it has `--skip-log`. `perch recover` names the voter and asks, and with `--yes` it fails.

**Tests.** `store.TestACutLogIsRememberedUntilTheNodeJoins` and `sim.TestR14RecoverNamesAVoterWhoseLogIsCut`. Each has a mutant.

**Cost.** Somebody must answer that question, even if another voter has all the writes. `perch status` says so too, and its JSON has the field `log_is_cut`. Earlier releases pass over the note, so the format is unchanged.
A loss that [no node can notice](backup-folder-hides-cut-log.md) still leaves no note.
A folder that rejoins under an earlier release keeps the note, and is refused needlessly until it has joined under this one.

**What a second tester found.** If every voter runs, the cluster restarts without a question, even if a majority knows that its logs are cut. Five writes were lost that way, and the nodes' logs were the only sign afterwards.
No voter had those writes any more, and a restart [takes the best of all their disks](../../docs/guarantees.md), so waiting would have saved none. We left that as it is.
