# Sessions

## The problem
Every write of the Go client and the edge had a token, which every node kept for 160 s: 97 bytes in memory, charged as 125. At 275,000 writes a second that is 4.3 GB.
Yet those clients have their reply after one round trip. Nodes only lacked a way to learn that. R27 gives them one: a session, a number and a floor.

## Decisions

| question | chosen | rejected |
|---|---|---|
| What the stream shows | `session:number` as the token | The session alone. Consumers and our checkers tell writes apart by that field. |
| How sessions are saved | In the tokens' record for each batch, replayed at a start | A record for each session: with 200,000 clients, each write is then a random write to Pebble. A copy of all sessions at each tick: an estimated 20 ms pause. Neither was built. |
| How a session keeps replies | In log order, under the tokens' kind of index | A ring by number: a gap costs memory that nobody pays for. A sorted slice: falling numbers make it quadratic. |
| When a floor rises | Only with a write that runs | With any copy. Refusals would then need records too. |
| How many sessions an edge has | One for each login | One for each connection: a pool's idle connections would each leave a reply behind. |

## Where the first draft was wrong
Each was found by attacking the design, and has a mutant.

- **A full share never emptied.** The write that would raise the floor was refused for lack of room. It is now judged by what it costs less what it frees.
- **Refunds lifted the bound on the disk.** `GETEX` of 1 MiB is a few bytes of command, and its reply is saved for 160 s. With every charge refunded, nothing limited that. A long reply now pays for a quarter of its size until it expires.
- **A restart forked the quota.** A reply below the floor can wait behind a higher number. Once that one has expired, a replay would free it sooner than the running nodes do. Each saved write now says how many replies its session kept.
- **A floor could cut a pipeline.** A connection ends with writes 1 and 3 in flight, and another has 2. If the edge released both, the floor would stop 1 and let 3 run. It starts a new session instead.
- **One client could stop another for good.** A session's name is in the stream. Other users cannot reach it, but its own user can raise its floor. A client that is told so leaves the session, and loses the writes in flight to `UNKNOWN`.

`NOSCRIPT` uses up a number as it does a token. There is no blocking write yet. One that waited under a number would hold the floor down.

## Cost
`BenchmarkOnce`: a `SET` of 64 bytes in batches of 100, with 10,000 in flight. CPU of the state machine alone, in three runs on a busy machine (load average about 50).

| | ns | bytes logged | bytes saved | records | bytes in memory for 160 s |
|---|---|---|---|---|---|
| no prefix | 450-560 | 94 | 210 | 2.01 | 0 |
| a token, before | 1,280-1,510 | 126 | 281 | 3.01 | 97 |
| a flat token ([tokens.md](tokens.md)) | 920-1,060 | 126 | 258 | 2.02 | 34 |
| a session | 830-1,020 | 132 | 253 | 2.02 | 0 (0.7 MB in all) |

We had expected a session to be far cheaper in CPU than a flat token. It is about equal, and what it saves is memory.
A first run showed 2,500 ns. That was the collector: a session's heap is so small that it ran all the time. The benchmark now has a ballast.

## What is left
- A restart replays 160 s of session records, though few of their replies are still wanted.
- Sessions do not overflow to the disk. A node restarted with much less memory loads every reply above a floor.
- A client that makes one write and exits costs 328 bytes for 160 s, where its token cost 125.
