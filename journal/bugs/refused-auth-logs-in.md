# A login that was answered with an error still changed the user

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** `AUTH` inside `MULTI`, and `HELLO` with a right password but a bad version, name or option, got an error. The connection then went on as the new user.

**Cause.** `authorize` logs in on a command's arrival, and the other checks came afterwards.

**Fix.** `refuseLogin` makes those checks first. A `TAGGED AUTH` is no part of an open transaction, and still succeeds and says so.

**Test.** `server.TestALoginThatIsRefusedChangesNothing`.

**Cost.** None. A `HELLO` with both a wrong password and a bad version now gets `NOPROTO` in place of `WRONGPASS`.

**Second reading.** We read each way in which a login can be answered with an error: under `TAGGED` or `ONCE`, in a transaction, on the other ports, and behind a failed command. None changes the user. The case that first showed the bug stays quiet.
