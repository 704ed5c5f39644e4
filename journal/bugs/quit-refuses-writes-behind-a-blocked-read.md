# A `QUIT` made a node refuse the commands behind a blocked read

Status: fixed.

Found by a test of the clients at c49dba51, by someone who did not write the code.

**How it showed.** One pipeline had `XREAD BLOCK`, `INCR` and `QUIT`. The `INCR` got `TRYAGAIN`.

**Cause.** The receiver ends at `QUIT`, and `endIfGone` took that for a hang-up.

**Fix.** After `QUIT`, only the socket says whether the client has gone.

**Test.** `server.TestAQuitRefusesNothingBehindABlockedRead`, which has a mutant.

**Cost.** None.
