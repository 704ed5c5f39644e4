# A master that could hear but not send was replaced while it had writes in flight

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** One node of five was cut off from its peers for 9 s, in the outward direction only. Its clients could reach it throughout, and listened to another node's sentinel.
With the settings of docs/clients.md, 40 of 3,667 `INCR`s of node-redis counted twice: one for each caller in each of two cuts. A cut in both directions repeated none.

**Cause.** A node refuses writes when it hears no majority. This one heard everybody, so it took writes until it began its handover, 4 s into the cut, and answered the last of them 3 s later.
But its peers replace a silent master after 5 s. The clients hung up and sent their writes again, and the first copies entered the log when the cut ended.

**Fix.** It shares a rule with [another bug](lost-majority-shuffles-masters.md): a node starts no write whose client may be sent elsewhere without a handover (`mayLeaveUnannounced` in `api/sentinel`).
Each peer's report says whom it hears. If the node has no lease, and for 0.7 s no majority of the voters has heard it, directly or through others, it gives `TRYAGAIN` to each write that a stock client would resend.
So its last write is answered about 4.2 s into the cut.

**Tests.** `sentinel.TestAMuteMasterStartsNoWriteThatOutlastsItsPeersPatience` runs a sentinel and its server on simulated time, and fails under a mutant of the guard. The simulator of the protocol has no sentinels, so it does not run this.
With the fix, the tester's five clients repeated no write in four cuts.

**Cost.** Once any client has used a sentinel, such a node refuses plain clients' writes too. If the cut was short, they might have waited and succeeded. Writes with `TAGGED` or `ONCE` still wait.

**Not chosen.** An earlier hold would let a pipeline that has begun go on starting writes, for up to 2 s. More patience with a silent master would delay the clients of every frozen one.
