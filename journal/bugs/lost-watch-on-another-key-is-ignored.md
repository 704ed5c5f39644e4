# A transaction ran although the key that it had watched had changed

Status: fixed, at feature level 5, for libraries that give their names.

Found by a review of the known limits, on real processes.

**How it showed.** ioredis watched a ban, and a proxy dropped its connection while the server's end stayed open. The player was banned, and ioredis then admitted it to a match, at a node and at an edge.

**Cause.** A transaction on other keys than a changed watch's ran if that watch seemed to be in use, or after 8 or 128 refusals. So did one from another address, and one that only read. Those limits spare programs that open a connection for each request, but they held for every library.

**Fix.** [Watches and heirs of libraries that reconnect in silence are marked](../lost-watches.md#libraries-that-are-known-to-be-silent), and between those there is no exception for keys, addresses or counts. An edge passes the mark on with `CLIENT SILENT`.

**Tests.** `cluster.TestASilentLibrarysFirstTransactionIsStoppedWhateverItsKeysAndAddress` and `kv.TestASilentLibrarysHeirHasNoCountEvenIfItsWatchWasMerged`.

**A bug of the fix.** A tester found that a first transaction which only read used up the guard, so the first that wrote ran unjudged. Each of the two kinds is now judged once.

**What is left.**

- A client that sends no `CLIENT SETINFO` keeps the older rule. It cannot be told from a program that the strict one would stop.
- A client that returns after the watch's 2 minutes.
- A transaction that only reads is judged only if its node has already applied the lost `WATCH`, and has answered the client's `CLIENT SETINFO`. To do better, every such first read would have to go through the log.
- One that only reads, and has a watch of its own, is judged by that watch alone. Only its origin runs it, so the others could not know that it must keep its watch for another try.

**Cost.** False refusals, which that page counts.
