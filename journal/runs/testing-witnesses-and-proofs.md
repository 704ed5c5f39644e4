# Testing the witnesses and the proofs

Someone who wrote none of it read [the clients' witnesses](../client-witnesses.md), [the proofs of passwords](../proved-passwords.md) and [the rule for missed removals](../missed-removals.md), and tried them.

**Found.** A restart from disks never ended, in the simulator, when the one voter that was ahead had trimmed its log and would give no snapshot. That is mended.
An edge that refuses an earlier era tells the operator to restart it, although SIGHUP is enough.

**Tried on real processes, with nothing found.**

- Logins through an edge to three nodes with TLS, with old and new hashes. The passwords were of 300 bytes, not ASCII, or looked drawn. Wrong, empty and zero-padded ones were refused.
- A password was replaced and reloaded. The edge closed that user's connection and kept another's, and the old password failed.
- One client counted through an edge while each node was paused, one was emptied, all were killed, and two were recovered. It went on each time with no step by the operator, and read nothing stale.
  All nodes then went back to disks from before the recovery. The edge refused them for the 20 s that it was watched, and followed 2.3 s after SIGHUP.

**Tests.** The adapted script only adds SIGHUP. The tests that now hold a stated bound demand what the guarantees say. The rewritten tests of `logid` and of removed nodes were not compared with the old ones line by line.

**Not tried.** A removed node's key, the backups' heartbeat as a witness, mixed releases, and the witness under a load that makes a node lag by 2 s.
