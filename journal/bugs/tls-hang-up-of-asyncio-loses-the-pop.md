# A pop was lost when Python's asyncio hung up over TLS

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A task was cancelled while its pop was in flight. The library sent TLS's last alert and kept the socket open, and the job was lost.

**Cause.** Only the kernel was asked whether the client had hung up.

**Fix.** The end of the stream counts too. The seeded search then found that nothing is read while a command waits behind a blocking pop, so node and edge now read ahead before they deliver.

**Tests.** `server.TestAHangUpThatOnlyTLSShowsLosesNothing` and `edge.TestATokenKeepsItsDateWhenTheEdgeLooksForTheEndOfTLS`.

**Cost.** One more read for such a pop. An alert behind more input than the buffer holds is still not seen, nor is a FIN behind a full socket.
