# A queued read shows a key beside a value from after its deadline

Status: open.

Found by a reading of the code, by someone who did not write it. It was reproduced in a test of the server, and not on real processes.

**How it shows.** `MGET k other` waits behind another read of its connection. Meanwhile `k` falls due, and another client then sets `other`. The reply has both values, which never existed together.

**Cause.** A queued read judges deadlines by its arrival, but reads the state of its turn: see `needsTheLogsWord`.

**What was considered.** Neither was built. Going by the state's clock takes one line, but any write moves that, so [the queue would stall again](expiring-keys-stall-a-connections-reads.md). A fix must also end together the keys that fall due while their reads wait.

**Test.** `server.TestAQueuedReadShowsNoKeyBesideAValueFromAfterItsDeadline` is expected to fail.
