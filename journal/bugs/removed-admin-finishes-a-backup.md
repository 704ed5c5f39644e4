# A removed administrator still got the rest of a backup

Status: fixed.

Found by a test of security on real processes, by someone who did not write it.

**How it showed.** Under 1 MiB had come when a reload removed the user. The transfer went on, and gave all 114 MiB.

**Cause.** The admin port checked the password only as a request began.

**Fix.** `guard` checks again within each reload, for every request that it serves: backups, restores, profiles, the status page's events and reports that wait their turn. If the password or the right is gone, it ends the request's context and the connection's deadlines, so no slow caller delays that. An order is checked again after its body is read, as before.

**Tests.** `admin.TestAReloadEndsTheRequestsThatItForbids`.

**Cost.** None. What the kernel had already taken to send still arrives.
