# One voter that could not reach a renewed location stopped all backups

Status: fixed.

Found by a test of the backups' fixes on real processes, by someone who did not write them.

**How it showed.** A bucket was lost and made again, and one voter's key was denied there. The other two stored nothing, and said that the location was empty only at them.

**Cause.** A voter that had once found backups reported that until it restarted, however long its reads failed. The others write to no empty location while they hear that report.

**Fix.** A voter withdraws the report after more than 20 failed reads in a row.

**Test.** `keeper.TestAVoterThatCannotReachARenewedLocationStopsNoOther`.

**Cost.** A node that lacks its volume cannot tell this from an outage of that volume at all other voters. If both last for 20 rounds, it begins backups in its mount point. The others still keep their log for the real location.
Reads that hang take a minute each to fail, so such a voter holds up the others for about 20 minutes.
