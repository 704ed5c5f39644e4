# A recovery of former voters made the running majority set its data aside

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** One voter was replaced while it was down, and another started on a disk from before that. Cut off from the rest, they passed for a majority, and were recovered.
When the network healed, the voters that had run all along began to set their data aside (4 seeds of 4).

**The cause.** The higher ballot always prevailed, and each side counted its majority among its own list of voters.

**The fix.** A node that hears a joined majority does not yield to a leader with an older list of members (`outlives` in `replica/era.go`). Its era takes a higher ballot, and the other side yields.

**The test.** `TestR14RecoveryOfFormerVotersYieldsToARunningMajority`, with the mutant `R14/running_majority_outlives`.

**The cost.** Reports carry the version of the members while a peer of another era is heard.

**Second reading.** The fix holds, but the backup commands [took the side that had been overruled](backup-folder-across-eras.md).
