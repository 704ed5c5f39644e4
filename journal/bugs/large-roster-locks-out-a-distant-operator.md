# A large roster locked out a distant operator

Status: fixed.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** With 1,700 pins and admin ports 250 ms away, `perch status` called healthy voters unreachable, and `perch recover` refused a good majority.

**Cause.** A node had 2 s for its whole status, which holds the roster. TCP's slow start took longer.

**Fix.** The 2 s now bound a silence. An answer that keeps coming may take 30 s.

**Cost.** A node on a very slow link can hold up each survey for that long.

**Tests.** `admin.TestALongStatusIsAwaitedWhileItKeepsComing`.
