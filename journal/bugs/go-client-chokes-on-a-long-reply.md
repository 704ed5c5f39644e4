# Over TLS, the Go client timed out on a long reply

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** `KEYS *` on 600,000 keys made a reply of 14 MB. A plain reader had it after 0.4 s. The Go client timed out after 10 s, and so did a `GET` on the same connection. Without TLS it took 0.9 s. No answer was wrong.

**Cause.** After each read from the socket, the client parsed an incomplete reply again from its start. TLS gives at most 16 KiB at a time, so that made 850 passes.

**Fix.** The client finds a reply's end first, keeping its place between reads, and then parses it once (`awaitWhole` in `client/reply.go`).

**Test.** `client.TestALongReplyIsNotParsedAgainAfterEachPiece` fails without the fix. With it, the tester's `KEYS *` took 0.5 s.

**Cost.** The first reply of each read from the socket is gone through twice. We did not measure that.
