# The Go client's `Close` lost the elements of pops in flight

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** Ten workers ran `BLPOP`, and their program called `Close`. All ten pops got `ErrUnknown`, and ten jobs were gone.

**Cause.** `Close` waited for put-backs first, and only then failed the calls in flight, whose put-backs found the client closed.

**Fix.** It fails the calls first, keeps its connections, and then drains its queue: see [putting back](../putting-back.md).

**Tests.** `cluster.TestTheGoClientsClosePutsBackThePopsInFlight`.

**Cost.** `Close` takes a write's time after a recent pop, and up to `Options.Timeout` in an outage. It took 3 s at most.
