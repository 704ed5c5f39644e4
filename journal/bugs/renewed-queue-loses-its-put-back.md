# A queue whose TTL was kept renewed lost a popped element

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A pop emptied a queue whose producer renews its TTL of 5 s. Its node froze for longer, and the element never came back.

**Cause.** The history noted the deadline of an emptied key, and no renewal. A put-back also made a renamed key anew, and `EXPIRE key -1 XX` cancelled one.

**Fix.** From level 5 held elements follow their key's deadline, renames and deletion: see [putting back](../putting-back.md).

**Tests.** `kv.TestHeldElementsFollowTheirKey`.

**Cost.** While pops are held, each write looks its key up in one more map.
