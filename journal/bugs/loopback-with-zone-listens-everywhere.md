# A loopback address with a zone made a node listen on every interface, without passwords

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** With `[::1%lo]` in the cluster file, a node started without `--insecure`, and bound all its ports to every interface.

**Cause.** Two parsers disagreed. The check of the file took the address for loopback. The code that binds did not understand the zone, and took it for a public one.

**Fix.** Both ask `config.IsLoopback`.

**Test.** `node.TestALoopbackAddressIsBoundAlone`, which fails without the fix.

**Cost.** None.

**Second reading.** We read the change, and found no address that counts as loopback and is bound more widely. The case that first showed the bug stays quiet.
