# A backup lacked writes that were acknowledged before it began

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** A backup was taken from a voter that was catching up, just after another had been rebuilt. About one in four ended a position short.

**Cause.** After its barrier, the backup waited for the last settled slot. The applier answered the barrier, and an audit that the rebuilt voter had asked for kept later slots from being settled.

**Fix.** `Replica.PassBarrier` answers when the barrier is settled, and gives its slot. The backup waits until that is saved, and the keeper takes it as the end of the log. The barrier's reply would not do: its slot is that of the stream's last entry, which a change of members may follow.
The other users of a barrier go by its reply, and none reads the status.

**Tests.** `sim.TestABackupsBarrierCoversEveryAcknowledgedWrite`. The mutant `barrier/its_own_slot_counts` puts the old behaviour back.

**Cost.** None.
