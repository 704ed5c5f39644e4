# After a read of a prefix, a node took 9 s to stop

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A node got `SIGTERM` within a minute of one `XREAD STREAMS perch:log:ban: 0`. It handed over 9 s late, and warned of clients that it did not have.

**Cause.** `Shutdown` waited for `feedPrefixes` as it does for connections. That runs until a minute after a prefix's last reader.

**Fix.** `Shutdown` waits for the connections, and then ends the feeder. The only other goroutine that it waited for, the vigil, already ends with its last listener.

**Test.** `server.TestAReadOfAPrefixDelaysNoStop` fails without the fix.
