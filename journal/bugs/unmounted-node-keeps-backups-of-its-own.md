# A node without the shared volume kept backups of its own

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** It went on duty beside the real keeper, and wrote to its own disk. Nothing warned.

**Cause.** Nodes agreed only through the location, so an empty one looked new.

**Fix.** Each voter says in its reports whether it finds the backups (`wire.HasBackups`). Nobody writes to an empty location while another does, and such a node warns and keeps its log. A node also records in `BACKUPS` that it has found them, so a whole cluster that restarts without its volume warns too. The status and an alert compare the locations' identities.
We weighed an identity in the log. That would not work until the feature level is raised, nor say whether anyone still reaches that location.

**Tests.** `keeper.TestANodeWithoutTheVolumeWritesNothingAndSaysSo` and `TestAClusterThatRestartsWithoutItsVolumeSaysSo`, with the mutants `vault/an_empty_location_waits_for_peers` and `vault/an_emptied_location_is_given_time`.

**Cost.** After a change of `to`, the new location is used only once every running voter has it.
