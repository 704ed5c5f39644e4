# Two voters passed a failing full backup back and forth

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** Uploads failed at two voters of five. They took turns for 100 s, and no other tried.

**Cause.** A yielded duty went to the first other in line, and never to the leader.

**Fix.** The heartbeat lists those that have failed, and they go to the back of the line, behind the leader. The pause counts from the failure, so the next try comes after 30 rounds whoever makes it.

**Tests.** `keeper.TestEveryVoterTriesAFullBackupThatFails`, with the mutant `vault/every_voter_tries_a_full_backup`. `TestAFailedFullBackupIsReportedUntilOneSucceeds` has 32 rounds again, in place of 60.

**Cost.** None.
