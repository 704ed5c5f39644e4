# Open bugs that have no test yet

Testers showed each of these on real processes of release 0.11, or of the work that followed. None has been mended.
A test that is expected to fail must show its bug in every run, and these have no such test yet. Each moves to [the bugs](bugs/README.md) when it gets one.

## An edited heartbeat keeps a healthy cluster down

Found by a tester of security. One number in the backups' heartbeat was raised while a cluster with TLS was stopped. All voters stayed down, called their good disks old, and advised `perch restore`.

**Cause.** `Vault.WriteHeartbeat` signs nothing, and `mayLackBackedUpSlots` in `replica/restart` believes what it reads.

## A removed node copies the log from a voter that was just cut off

Found by a tester of security. A voter was cut off, a node was removed, and that node reached the voter with its old key within 5 s. It got a value from before the removal, which it had never been sent. After 8 s it got nothing.

**Cause.** The other voters' word on the members lasts for 5 s (`wordLasts` in `protocol/removal`). The command neither tells that voter nor waits for so long.

## One user takes all of an edge's connections

Found by a tester of security. A user who may only read held all 100 places of an edge, and another user was turned away.

**Cause.** `Edge.makeRoom` counts all users together. A node keeps places for the others.

## One user takes every place for exports

Found by a tester of exports. A user who may read one prefix piped two exports from each node into slow loaders. The administrator's export then failed after 15 s, with "it is sending 2 exports already".

**Cause.** `exporter` in `api/admin` has one semaphore of `maxExports` for all users.

## An `MGET` is refused, although every keeper that it asks answers

Found by a tester of shares. A region's only keeper of a share was down, and the next was 150 ms away. Each `GET` took at most 0.31 s, but an `MGET` of 150 values of 70 kB got `TRYAGAIN` after 5.6 s.

**Cause.** `getForeign` in `api/server` fetches one key at a time. Nothing fetches ahead if values exceed 64 KiB.

## With shares, a write that reads 20 MB never runs beside other writes

Found by a tester of shares. A transaction read 200 old values of 100 kB, beside 30,000 writes of 140 bytes a second. All 12 tries got `TRYAGAIN`.

**Cause.** Each pass through the log brings 4 MiB, and the origin leaves out only the keys that `window.View.Holds` claims. That table has 32,768 cells, which other writes take, so the origin sends the first keys again and never reaches the last.

## With shares, a healthy node refuses pipelined reads while keys expire

Found by a tester of shares. One connection mixed `GET`s with writes on 2,000 keys, some of which expired. Up to 20 commands of 8,000 got `NOLEASE`, with no fault.

**Cause.** By reading: a read between writes takes the log, and `gathering.fill` checks that a foreign key is there, but pins nothing. A deleted key's entry leaves the table a second later, perhaps while the read is on its way.

## With a keeper down, writes to lately deleted keys are refused

Found by a tester of shares. A keeper was down, and the next was 150 ms away. One connection sent 1,000 writes a second, with `SET NX` and `DEL` on 2,000 keys. Up to 22% got `TRYAGAIN`.

**Cause.** By reading: nothing is fetched for a deleted key that still has its entry, and `table.Unpin` removes that while the write queues. Only the queue's head looks again (`hasInputs`), so such fetches run one after another.

## The horizon stays long while a voter is down

Found by a tester of horizons. A voter's links were 150 ms slower for 2 s before it died. Writes at the other two went from 190 ms to 500, and stayed there for the minute that was watched.

**Cause.** While a voter is missing, `stamping.Turn.Offer` takes the larger of the new horizon and the last, and renews the offer whatever it costs.

## Writes wait for a drained slow voter for another 30 s

Found by a tester of horizons. One voter's links turned 150 ms slower, and it was drained. Writes at the other two still took 490 ms for about 28 s, and then 170.

**Cause.** `votesHeard` in `replica/stamping` counts the drained voter as the spare vote. `Turn.Offer` goes on offering the long horizon that results for `offerMemory`.

## A slow reader without a lease slows all announced writes

Found by a tester of notices. A drained reader's links turned 250 ms slower. Writes in three other regions went from 210 ms to 455, until it was killed.

**Cause.** `stampAnnounced` and `makeTiming` in `replica/stamping` plan for all members that are heard, and `schedule.lastChosen` waits for each, with or without a lease.

## Writes resume after over 1 s at a node that distrusts its clock

Found by a tester of takeovers. With round trips of 300 ms and a paused leader, the voters resumed after about 890 ms. A reader with a wrong clock needed 1,022 to 1,061, in 10 pauses of 10.

**Cause.** A new leader sets stop times at once. A node without a bound cannot tell that one has passed (`stopWait` in `protocol/release`), so it waits a further trip for a peer's word.

## With shares, scans take turns at the log

Found by a tester of shares. No node had all keys, and regions were 80 to 220 ms apart. One `KEYS` took 0.35 s, and 60 at once took 5.6 s. With whole nodes they took 0.34 s.

**Cause.** `runScan` in `api/server` keeps one of 2 turns, or of 8 for `SCAN`, while `cut.Node.open` logs the scan's own cut. Cuts are not shared.

## Replies that nobody awaits block forwarded reads long after a burst

Found by a tester of forwarded reads. For 20 s, clients asked for more than the link to another region carries. For 40 s after they had stopped, every forwarded read took 1.4 s in place of 0.2.

**Cause.** A caller gives up after `link.Timeout`, but never tells the responder. The tunnel queues up to 64 MiB of requests, and `forward.Responder.take` answers each, however old.

## With shares, one burst of `MGET`s leaves a node collapsed

Found by a tester of overloads. A node answered 857 `MGET`s of 200 keys a second. After 1,000 came at once it answered about 25, refused none, and had not recovered 45 s later.

**Cause.** `loader.Queue.StartRead` admits foreign keys without a bound, and they are evicted while their read waits for a builder. `getForeign` then fetches them again one by one, holding that builder.

## A follower at an edge can never get past a large entry

Found by a tester of the log. One transaction copied a sorted set of 4 KiB to 2,700 keys. A node gave the entry, of 34 MB, but an edge answered each `XREAD COUNT 1` with "the reply is too large".

**Cause.** The effects of one entry can spell out to more than the edge's `maxReply`. Feature level 5 bounds what copies and renames list, and the case has not been run again since. `noteWhole` in `data/kv`, for the `STORE` forms, was not changed.

## One follower's `XREAD` triples its node's memory

Found by a tester of the log. A list of 2 million digits was renamed into a prefix that a consumer followed. A node of 256 MiB reached 804, for a reply of 14 MB.

**Cause.** `readHistories` in `data/effects` makes an `edit` of about 100 bytes for each element, and the replay adds its own. `savedEntry.replySize` allows for neither.

## While keepers are down, reads use up the voters' disks

Found by a tester of shares. Two keepers were down until writes got `OOM`. Reads that take a slot then used the last 70 MiB, and the voters exited with "no space left on device". The cluster came back once keepers and voters were started.

**Cause.** `Command.needsRoom` in `data/kv` admits logged reads at any level, since the log is cut short on a full disk. With shares, R37 forbids that cut.

## Collections that are replaced quickly outrun their freeing

Found by a tester of the store. `COPY … REPLACE` replaced over 8,000 collections a second. After a minute, 101 keys of 4.2 KB took over 2,200 MiB of disk.

**Cause.** `orphanSearch.suspects` in `data/kv` takes 2,048 orphans in each round of 250 ms. `MoreChores` goes on only with expiry, and no brake counts orphans.

## A node that returns after a bulk load takes three times its memory

Found by a tester of memory. A voter missed 20,000 `SADD`s of 1,000 members. On its return it took 777 MiB, with `--memory` at 256.

**Cause.** `easyBacklog` in `replica` allows 16,384 waiting commands whatever the memory, and `apply.Slot.weight` counts anything under 8 KiB as one. But each is parsed on receipt, at 24 bytes a word.

## Readers that return together take a voter past its memory

Found by a tester of memory. Seven far readers missed 200 MB of writes, and started together. A voter of 256 MiB reached 379.

**Cause.** The sender in `replica/feeding` gives each peer a window of 16 to 48 MiB, and reads a copy from disk for each. No bound is shared.
