# Reads of overdue keys used up the last room on every disk

Status: fixed.

Found by a test of [the fix for expiry on full disks](expiry-fills-every-disk.md), by someone who did not write it. No release had it.

**How it showed.** Disks had 45% of their headroom, so expiry waited. Clients that only read keys which were due took the free space from 60 MiB to under 5 in seconds. In one run of three a voter exited.

**Cause.** [A read that meets an overdue key ends it](../overdue-keys.md). Such reads were taken for deletions, and so spent the room that is kept for those.

**Fix.** They need the same room as the chore whose work they do.

**Test.** `sim.TestReadsOfOverdueKeysLeaveTheLastRoomToDeletions` failed before the fix, and has a mutant.

**Cost.** At feature level 1, [those reads are refused](full-disks-refuse-reads-of-expired-keys.md) from half of the headroom on, and not from a quarter.
