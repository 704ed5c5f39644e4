# A removed node copies the log from a voter that was just cut off

Status: open.

Found by a tester of security.

**How it shows.** A voter was cut off, a node was removed, and that node reached the voter with its old key within 5 s. It got a value from before the removal, which it had never been sent. After 8 s it got nothing.

**Cause.** The other voters' word on the members lasts for 5 s (`wordLasts` in `protocol/removal`). The command neither tells that voter nor waits for so long.

**Test.** `sim.TestAVoterThatWasJustCutOffSendsARemovedNodeNoLog` is expected to fail. It asks the leader for the removal, so a fix in the command alone must move the test there.
