# Open bugs that have no test yet

Testers showed each of these on real processes of release 0.11, or of the work that followed. None has been mended.
A test that is expected to fail must show its bug in every run, and these have no such test yet. Each moves to [the bugs](bugs/README.md) when it gets one.

## Replies that nobody awaits block forwarded reads long after a burst

Found by a tester of forwarded reads. For 20 s, clients asked for more than the link to another region carries. For 40 s after they had stopped, every forwarded read took 1.4 s in place of 0.2.

**Cause.** A caller gives up after `link.Timeout`, but never tells the responder. The tunnel queues up to 64 MiB of requests, and `forward.Responder.take` answers each, however old.

## With shares, one burst of `MGET`s leaves a node collapsed

Found by a tester of overloads. A node answered 857 `MGET`s of 200 keys a second. After 1,000 came at once it answered about 25, refused none, and had not recovered 45 s later.

**Cause.** `loader.Queue.StartRead` admits foreign keys without a bound, and they are evicted while their read waits for a builder. `getForeign` then fetches them again one by one, holding that builder.
