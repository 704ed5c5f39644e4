# Readers kept a deaf leader as their feed, and their writes all failed

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

## How it showed
In the simulator, with two readers in each region, all links into the leader were cut. The other voters replaced it at once. But no write of the readers beside it was answered for the 3 s of the test.

## The cause
A leader always said that the log was reaching it. A deaf one never learns that it has been replaced, so it went on saying so, and its readers preferred it to any feed from another region.

## The fix
A leader says so only while it hears a majority of voters (`current` in `replica/reports.go`). That flag only chooses feeds and detours, so no answer rests on it. The fix comes from [the work that did not land](../unlanded-work.md).

## The test
`TestReadersLeaveADeafLeader` in `internal/lab/sim` failed in every seed before. The mutant is `stalls/deaf_leader_is_no_feed`.

## The cost
None was seen.

**Second reading.** Every use of the flag was read. It chooses feeds and detours, and slows a flood of writes. No lease or majority is counted by it.
