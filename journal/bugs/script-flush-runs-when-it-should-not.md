# SCRIPT FLUSH ran in a failed transaction, and again under one token

Status: fixed.

Found by the developers, and shown by a test of the commands by someone who did not write them.

**How it showed.** A `SCRIPT FLUSH` emptied the cache although its `EXEC` replied null, or although it repeated a `ONCE` token.

**Cause.** The cache changed in `Order`, before tokens, watches and limits were judged.

**Fix.** From feature level 1, a write previews the cache, runs, and changes the cache only if it has taken effect. That covers `SCRIPT LOAD` too.

**Tests.** `kv.TestACommandThatIsStoppedNeitherLoadsNorFlushesScripts`.

**Cost.** An `EVAL` hashes its source twice.
