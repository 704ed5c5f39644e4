# An edited heartbeat keeps a healthy cluster down

Status: open.

Found by a tester of security.

**How it shows.** One number in the backups' heartbeat was raised while a cluster with TLS was stopped. All voters stayed down, called their good disks old, and advised `perch restore`.

**Cause.** `Vault.WriteHeartbeat` signs nothing, and `mayLackBackedUpSlots` in `replica/restart` believes what it reads.

**Test.** `keeper.TestAKeeperThatSignsBelievesNoEditedHeartbeat` is expected to fail. It covers only the keeper, with a made-up signer, so a fix must give it real keys.
