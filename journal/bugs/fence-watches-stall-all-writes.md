# One user's fence watches stalled all writes

Status: fixed.

Found by a tester of the undo's new watch, on real processes. No release had it.

**How it showed.** A user of one prefix held 128 `FENCEWATCH`es of one member's name, whose prefix of 4 KB missed the key by its last byte. Each `SADD` that repeated that member 130,000 times held up all writes for 2.3 s.

**Cause.** Each name of an entry was compared with each watch of that name, outside any account. A watch that does not cover the key survives, so nothing paid that work off.

**Fix.** For each key of an entry, a name is looked up once and a watch is asked once. The other user's longest write is now 0.03 s, as with no watch.
To end a watch that does not cover the key would have told its owner of writes to other prefixes.

**Test.** `kv.TestAWriteAsksEachFenceWatchOnceForEachKey`.

**Cost.** None. The work still grows with the number of users who hold watches on the same names.
