# Details of the protocol

The thresholds, rare cases and arguments behind [the numbered rules](../../docs/protocol.md). A rule that has more conditions than the manual gives is stated here in full.

## Words

[The design](../../docs/design.md#glossary) defines the main ones. While a grant lasts, its voter **owes** the holder a **debt**. A slot that is applied is **settled**. A standby is a **backup**.
A report goes to every other node when its sender receives or accepts more, and every 50 ms. From 20 nodes on, reports are [gathered by region](#large-clusters).

The code uses four more words. A **view** is the members and the roster as of one slot. A write's **audience** is the voters and responders
whose reports can release it. A **witness** is a voter whose reports count toward that. The **permit** says until when, and for which
keys, a node may answer reads by itself.

## Batches

- **R26.** An origin seals the commands that reach it in one round of its loop as a batch, in their order, and never waits for more. A batch has up to 512 commands in 32 KiB.
  It has one sequence number and never changes, so it takes effect once however often it is sent. It is no transaction: each command succeeds or fails alone.
  It marks the keys that any of them may write, waits for the responders of all those, and has one stop time.
  A command that adds responders begins a new batch, so that a write waits only for earlier ones.
  Under R30, a batch may be held for up to 200 ms, and only each connection's order is kept.

Commands of over 4 KiB or 64 keys, costly ones, `FLUSHALL` and `SCRIPT FLUSH` get a slot each. An entry of an earlier release is a batch of one.

## Leases

A holder asks every voter for a grant about every 50 ms, without waiting for earlier answers. It has a lease while the grants of a
majority are live.

A grant lasts 180 ms longer than the round trip to the holder's nearest majority, and at least 300 ms. A voter far beyond that majority is
asked for more, so that its grant is still of use when it arrives. Under an overload, grants grow by up to 300 ms, but not beyond 700 ms from their request. None is ever
longer than 2 s. A leader's grants grow by less between far regions, so that [its successor has time for the backlog](../takeovers-in-an-overload.md#the-appliers-backlog). The length matters only for speed: a holder that freezes stalls writes until its grants run out.

- **R4.** For the longest lease after it starts, a voter grants nothing, and its reports count toward no release.
  The incarnation that it replaces may even still be running, and granting. So half a second after a voter receives a `Join` (R13), its grants have a floor at or past that slot,
  and the new voter's reports count only 2.65 s after it has seen its `Join` chosen. A majority accepted that slot, so by then every lease that ignores it has ended.
  The old incarnation's reports stop counting when it sees that slot chosen. A process that finds its name removed has no `Join`, yet may vouch for the slots up to the removal.
  So a change of members raises the floors in the same way, and such a process waits as long after it has seen its removal chosen.

To hand a lease back, a holder stops serving and then disowns every request that it has sent. Only those are forgiven.

## Release

- **R6.** A receipt counts only at the releasing node's ballot or a later one, or if the holder has seen the slot chosen. On a
  new ballot, *received* falls back to *chosen*. Receipt needs no fsync, so a responder's slow disk delays nobody.
  A receipt stops before any slot that the report says is withheld (R25). A notice can stand in for one (R30).
- **R7.** A new leader fills 8,192 slots with no-ops at once, and then 50,000 a second.

Why that suffices: a responder with a lease has grants from a majority, which shares a voter with the majority of R5. Either
that voter's report named the responder, which has then marked the write; or its run of grants began later, with a floor
at or past the write.

A write takes effect when the first node releases it. From then on, its marks and those of every earlier write hold the reads of their keys
at every responder. Every node runs commands one at a time, in log order, so its data is always the result of a prefix of the log.

- **R20.** After it arrives, a local read checks the permit and takes a **ticket**: the newest slot with a mark in effect on one of its keys, and any early marks (R30).
  It waits until that slot is applied, looks, and checks that the permit was not withdrawn and that no slot wrote its keys meanwhile. If one did, it looks again, and in the end the applier looks for it between two slots.

Why that suffices: the read shows one prefix of the log. It takes effect at its arrival or at that prefix's release, whichever is later.

## Stop times

- **R9.** The leader may stamp a write with a wall-clock **stop time** and its own `max_clock_offset`, the stamp's **bound**. A responder
  that trusts its clock, and whose own bound is no larger, ignores the write until its clock reaches the stop time, or the slot starts to run. Any other holds reads from receipt.
  Once R5 holds, a node releases the write when it trusts its clock and that has passed the stop time plus the larger of the stamp's bound and its own,
  or when a peer has released it. A stamp takes effect at most 450 ms after receipt, and its wait ends at most 550 ms after R5 holds.

If a trusted clock seems further behind than the bound, the write's origin keeps the reply until the stop time has passed there too. No read waits for that.
A node whose own clock seems over 6 ms outside the bound against most voters allows for all of that error. If it seems slow, it holds reads that much earlier. If it seems fast, it releases that much later. R17 does likewise.

Only this rule, R17 and R32 trust wall clocks, and a node whose file promises nothing never trusts its own. The operator promises that two clocks are within the
larger of their two nodes' bounds. A releaser has waited that long for any responder that ignores the write, so the nodes' files may differ in any way.

[When a clock is wrong](clocks.md#when-a-clock-is-wrong) says when a node trusts its clock, and what a **proof** against one is.

- **R17.** In place of `max_clock_offset`, a node may take from its time daemon an **interval** that holds true time. Each stamp says which kind it is, and a node has no bound for the other kind.
  A responder ignores a write only while its interval ends before the stop time, and never for over 450 ms after receipt. With no bound, it holds reads from receipt.
  Once R5 holds, a node releases the write when its own interval or a peer's begins after the stop time, or a peer has released it, or 550 ms have passed.
  A silent, stale or unsynchronised daemon means no bound.

True time cannot be both before and after the stop time, so no read ignores a write that some node has released. The nodes need agree on nothing, and their errors may differ.
Every report says how far true time has come by its sender's own interval. So a node with a poor clock releases one message's delay after its nearest good peer, and slows nobody else.
The leader plans stamps for the voters' median error. The gate compares each stop time with the daemon's latest reading, [widened for its age](clocks.md#when-a-time-daemon-fails).

## Horizons

- **R32.** From level 4, a holder that trusts its clock may ask for *timed* grants, beside plain ones or in their place. Each kind is a debt of its own under R1 to R4.
  - **The promise.** Each report of a voter states a *horizon*: a time, its clock bound, and the most slots that it has received, with their ballot. Neither the time nor the slots ever fall. The voter's own clock does not matter.
  - **Counting it.** A holder counts a horizon once it has seen those slots chosen, or has received them at that ballot or a later one. It needs a live timed grant from the same incarnation, and a bound no larger than the voter's.
  - **Reading.** A read needs a plain lease, or a majority's horizons beyond its arrival, in every set of voters of R15. If the lease is live and the horizons are behind, it waits, and then takes its ticket as of its arrival. If they are clearly further at a neighbour, it goes there instead (R36). A sub-lease (R25) ends with the horizons.
  - **Releasing.** In R5, a voter's timed debts need no receipts once the first horizon that it gave with the slot has passed, as a stop time does in R9 or R17. That horizon's ballot is no lower than the one at which this node saw the slot chosen.
    Any stop time must then pass too, since R9's limits count from receipts. A change of members always needs receipts.
  - **Acknowledging.** The origin keeps the reply until each holder whose receipt is missing has provably passed both times, for this slot and all before it. Every report states the holder's clock, which never steps back, and the origin counts on from when it heard that.
    For a slot with a stop time, it is enough that a second clock at each end agrees.
  - **Steps.** A holder whose clock has stepped, or whose daemon has failed, goes on by its last trusted time for 750 ms, while it asks for plain grants. A voter goes on by that time for good.

## Closed time

- **R33.** A *closing* is a slot of the leader's own, with a time. It raises the state's *closed time*, and every key whose deadline is at or before that is absent to all commands.
  - It is a write to all those keys. So it waits for every responder, its mark stands on any key that is due by its time, and it takes such keys back from caches. R7, R9, R17 and R25 apply.
    It may have a notice (R30), which marks every key that is due by the notice's stop time.
  - Its time is no later than its stop time. Without one, it is a time that has surely passed. It is never ordered again.
  - A local read may not show a key that is due by a closing in effect at its arrival, by its node's clock at its arrival, or by the state's time after its look. It waits for that key's closing, and looks again.
  - A write runs at the closed time or later, and first clears its own closed keys away. So does a `WATCH`. The leader's chore clears the rest, and marks nothing.
  - The closed time goes back only with the voters' clocks, and only when no closed key is left. Until then, origins refuse writes that set a deadline.

The leader closes time only when a deadline is within a write's time, and then about every 10 ms. After the clocks have jumped it closes nothing while a deadline is over 2 s past, so that a moment's error cannot end every key. Keys then end as [overdue keys](../overdue-keys.md) do.

## Caches

- **R25.** A cache, the **child**, may answer a read of keys that a node, its **parent**, has lent it, while it holds that parent's **sub-lease**.
  The parent keeps a **lent set** of the keys' hashes, called **tags**, and a **ring** that lists the tags of lent keys as they are written. Each child has a **cursor** in the ring.
  - *Loans.* The parent lends a key, present or absent, only if it responds for it, has no mark on it, and its own gate answers the read.
    It notes the ring's head, adds the tag to the lent set, checks the marks, and then reads. Keys of a group (R23) are never lent.
  - *Grants.* A grant comes with all tags that the ring has listed since the child's cursor, and ends no later than the permit. The child counts five sixths of it, less 2 ms, from when it asked.
    The parent hands back its lease only after its last grant has ended.
  - *Receipts.* A write to a lent key moves its tag to the ring. Unless its mark takes effect after all earlier grants have ended, the parent **withholds** its receipt until they have.
    Changes of roster or members, and writes to all keys, always wait. A snapshot and a restart each start a new ring.
    A ring keeps prefixes that cover every key that it has lent. A narrower permit starts a new ring only if it has no keys, or if one of those prefixes meets the keys lost.
  - *The child* drops the listed keys before it counts a grant. It keeps a loan only if its cursor has not passed it. If it loses its place in a ring, it drops that parent's entries.
    In its turn, a read loads the sub-leases, then the entries, then the clock. If any key misses, one node answers for all.

Why that suffices: a write that an entry lacks reached the parent after the latest grant. So its stop time or its receipt comes after the sub-lease's end, and no node has released it.

## Notices

A **notice** is an origin's numbered message with a batch's keys, the ballot, the last chosen slot and the earliest stop time. A **sweep** is an empty slot that voids earlier notices.

- **R30.** An origin may send every node a notice of a batch, and submit the batch later. Each connection's commands are submitted in order.
  A node puts **early marks** on the keys, and takes them back from its caches, before it reports an unbroken run of notices.
  That report is its receipt (R5) if the notice's ballot ordered the slot and is still the releaser's, no sweep lies between the two, and the slot's stop time is no earlier than the notice's.
  An early mark stands until the node marks that slot, or sees a later sweep or a later ballot's slot chosen. A node whose early mark is overdue logs a sweep.

## One connection

The untagged commands of a connection take effect in the order sent. Its writes are in the log in that order, and R5 releases them so. A read starts once the
writes before it are answered. Reads that have only reads ahead of them take their tickets at once (R20), and look in turn. Prefixes only grow, so they keep their order, and
a queue of reads waits no longer than one read. All tickets are void once an earlier command of the connection ends other than as a local read.

A refused write takes the rest of its pipeline with it, because some clients send the whole pipeline again: see
[commands.md](../../docs/commands.md#order-on-a-connection).

**An edge** keeps that order when it moves a connection to another node. It sends the unanswered writes again in the same order, under the same numbers and ticks (R27).
A read between two writes gets a number too, so the log keeps its reply. Any other read is sent again only if no write behind it may have run. Its connections to nodes are **strict**: such a connection takes no write behind one that was refused or answered `UNKNOWN`,
and each of its `ONCE` writes that reaches the log uses up its token. A write in doubt that cannot be sent again, as after a recovery, is settled by `FORFEIT` under its token. `internal/protocol/relay` has the rest.

## Forwarded reads

- **R36.** A read that the gate refuses goes to a responder over the *link*, which passes neither node's loop. Within a region that is one more connection to each peer's port. Between regions it is datagrams with parity.
  - Reads are spread over the nearest responders. The leader gets them only if no other is as near. They move to another responder when that promises an earlier answer.
  - A connection's consecutive reads go as one *stream*. The responder takes their tickets on arrival, and looks in order. If they move, all are sent again, and the first responder's further replies are void.
  - A read that no responder answers within 1.2 s goes through the log, and those behind it start again. They follow it together if one at a time would take 600 ms.
  - Every reply names its node's cluster, era and log. It counts only if those are the asker's.

## Masters

Some stock clients hang up when Sentinel names a new master, and resend their unanswered writes. So the old master must have answered all that it started before any client hears of the new one.

- **R22.** The state has a **seat** for each region, which is seated, closing or vacant. A change states the term that it replaces. Each node reads the seats linearizably, and goes by a read for 1 s from its start.
  - A sentinel names a master only by such a read, and only if the seat is seated.
  - A node starts a write that a stock client would resend only by such a read, and only if no seat of its own is vacant. Without one, it answers its writes within 2.5 s.
  - The leader makes a silent master's seat vacant after 1.5 s. A successor takes the seat 3.8 s after it has seen that, unless the master has reclaimed it. It waits only 0.3 s if the master's process is known to be dead.
  - A master that moves by choice makes its seat closing for at least 2 s, brings each connection to a **lull**, closes those that are to leave, and then names its successor.

The 3.8 s are 1 s for the master's last read, 2.5 s for its last answer, and 0.3 s for that to arrive. A connection is at a lull 3 s after its last write started,
or once a write that waited unstarted through 2.1 s of silence has been answered.

## Scripts

- **R23.** A script is one command. Its result depends only on its entry, its keys and the cache of scripts. The entry gives it its time, its random numbers, its allowance of work and its user's rights.
  It touches only the keys that it declares, and those of a **group** (`bull:` or `asynq:`) of which it declares one. A group is one key for marks.
  A script that may write in a group waits for the responders of all of it, and only a responder of all of it may answer a script that reads there.
  The cache, and the `TIME` that scripts see, change in log order. Only the log answers `NOSCRIPT`, and `SCRIPT FLUSH` is released as a write to all keys.

## Large collections

- **R31.** A large collection's **pages** are hidden keys under a **generation**, a number from one replicated counter. No page changes without its collection's key, so R20's check covers a read of many pages.
  A logged chore frees a generation only if, at its place in the log, the key that owns it does not name it. Work is charged by the pages' sizes, never by what is cached, and random draws are seeded from the log.
  From level 4, a slot stores each page once, when it ends.
  A blocking pop starts another attempt, or times out, only after the last has certainly found nothing.

## Feature levels

- **R29.** A process whose build has a higher **level** than the cluster offers it in the log. A raise takes effect only if, at its slot, each member's present incarnation has offered it.
  Every write, message, checkpoint and backup names the level that its maker had seen chosen. A build that lacks that level stops before it saves, passes on or runs any of it. Results depend on the level, never on the build.

## Notifications

- **R28.** A command's messages leave a node when the command settles, under its position in the stream. They are the same on every node.
  A node that skips positions closes its subscribers and invalidates all cached keys. A key is tracked before its read begins, and an invalidation that passes a reply is repeated behind it.
  An edge passes on a command's messages only when their end is marked, and resumes elsewhere after that position.

## Effects, overdue keys and deferred commands

- **R39.** From level 4, a stream entry has notes of what its command did to each key. They come from the values that the command had in hand, never from another look, so every node saves the same.
  A prefix's reader gets their net result on its own keys. A trim meets the consumers' *groups* at its own place in the log, and passes one only for the leader's cap or age.

Two rules have no number:

- **[Overdue keys](../overdue-keys.md),** from level 1. The state has one clock, which writes advance. A write first ends those of its keys that are due. A read that meets such a key, and can expect no closing (R33), goes through the log and ends it there.
- **[Deferred commands](../deferred-commands.md),** from level 2. If an origin has misjudged a command's work or marks, it has no effect. Nor have its connection's later commands, until the origin sends them all again in order. From level 3, one without a date that meets a key which seems overdue is deferred too, and its origin refuses them all.

## Takeover

There is no election timeout. The leader ranks the other voters as its **backups**, by distance. Those whose links have failed a test with padding come later, then those that hold no lease, and in a ballot's first 2 s, those that have lately had to be replaced
come last. The leader is replaced like this:

1. Each voter keeps sending the leader **probes**, which queue behind that voter's writes and come back once those are ordered.
2. When its probes are about 100 ms later than distance explains, a voter's reports say that it suspects the leader. That
   allowance is its **patience**. A suspicion binds it to nothing.
   A voter says that it *misses* the leader after 60 ms of silence. One that has suspected a silent leader for 40 ms counts the others' misses as suspicions.
   A voter also suspects a leader that serves it well, if the voters that neither suspect
   that leader nor are deaf are no majority, and either that has lasted for 1 s (half that in a ballot's first 2 s) or slots are not being chosen.
   A voter does not count as deaf here if it hears a voter that hears a majority, or if it goes round a link and keeps up with the log.
3. Any voter that sees a majority suspecting moves to the first backup's ballot, and sends the backup its promise unasked.
   If that backup fails before it leads, the turn goes on down the list, and those that have already failed come last. A backup is passed over if it is silent, or if its answers are 500 ms older than a majority's.
   A voter also passes over a backup whose lease it has stopped renewing, if that backup's answers are 100 ms more overdue than a majority's. Such a backup has just turned slow.
   A voter whose own news is over 1 s old waits 1 s before it moves, since the others may have replaced the leader long ago. It does so at most once in 10 s for each leader.
4. Every origin sends its unanswered writes again. Writes carry their origin and a sequence number, so each applies once and in order.

Patience doubles with each ballot that fails to last, so too short a patience costs some extra ballots and cannot stop progress.
A leader that has made progress and then falls silent gets only the first patience, so leaders that pause in turn are each replaced as quickly as the first.

Probes may be later where a new leader would do no better: while the log is heavy, the leader's link is full, a write of over 42 KiB is unchosen, or no majority is heard. None of that holds for a leader that hears no majority.
Only over TCP does a full link also excuse silence, for 0.3 s. [The journal](../thresholds.md) lists these thresholds, and those of R11.

The first backup keeps testing that its links could carry the log, which takes 2.5% of the log's rate.

A leader that is stopping, or that is badly placed and has no large backlog, **hands over** within its ballot: it names a successor for all slots
after its last. That needs no phase 1.

- **R10.** Grantors stop renewing a holder that stays behind or keeps freezing, and readmit it after a probation that grows
  while the trouble lasts. They do not blame it for a slow leader, or for what ails everyone. Distance excuses a lag of 1 s at most. A holder is not renewed at all while its
  round trip is 500 ms longer than that to the grantor's nearest majority. A holder that was barred must catch up before it is readmitted, even after a takeover.
  A node whose disk cannot keep up with the log hands back its lease and its turn before it stops taking the log, unless most voters' disks are behind.
  So does a node whose applier is 1.5 s behind, unless most voters' appliers are.
  A node that freezes too seldom for that, but far more than most nodes, **sits out** of its own accord if the rest of its region
  can answer its reads: it hands back its lease, and neither leads nor feeds, until it has been well for as long as it was ill (70 s at most).
  Where a quarter of the nodes have frozen in the last few minutes, a freeze of 300 ms bars no holder. Leases and patience are then up to 200 ms longer, as far as the geography leaves room in a takeover's second.
- **R11.** No single link matters. When the direct way is silent, messages take a **detour** through a peer, or through two in a row if no single one reaches. The leader is the last choice of relay. A relay is a last resort unless both hops work both ways.
  A link that is silent one way is left both ways, since it brings no acknowledgements.
  Messages also take a detour when the link **trickles**: when in 2 s it brings neither part of what was waiting nor 512 KiB, while another voter returns that much padding.
  A change of way sends again all that was in flight, so the log is slow to take a detour to a peer that is far behind.
- **R12.** A reader whose feed is silent, or is not itself being fed, takes the log from another node. It prefers one that it hears directly. A leader that hears no majority counts as not being fed. While the region's voter
  is running, only one reader passes it by, and feeds the rest. When a reader turns to another feed, the old one goes on for a round trip if it is in the same region,
  or if it is much nearer and the ballot is new. A reader without a lease times the way to the reader that feeds it, and turns elsewhere if that is over 50 ms there and back.
  In a region's tree a node feeds five, or two once the log brings 8 MiB a second.
  A node that is far behind catches up from a neighbour, or if it votes from the nearest node that does not lead, at twice the log's rate or 64 MiB a second.
  Under horizons, it leaves an upstream that has been quiet for 15 ms while it lacks slots, and voters send each other their last slots when the leader falls quiet. Both wait longer if they happen often, or have added a tenth to the bytes between regions.
  From 1 MiB a second, only a region's first reader takes the log from another region. It passes by its own running voter only if most other voters keep up: when that one is behind, or has lately been too late for the horizons. The leader sends two copies of a heavy log to its own region at most.

## Between nodes

Nodes of one region use TCP. Between regions they send **datagrams** with parity, so a lost packet is repaired without a round trip. Messages are numbered and kept until acknowledged,
so TCP can take over with none lost, repeated or reordered. A session of datagrams outlasts a cut of up to 10 s.

A write of 512 KiB or more first goes to the voters as a **parcel**, so that it holds up no small write. If a far voter is reached by TCP and the log is quiet, so does a write of 42 KiB or more, for the first 512 KiB that wait at a node. So do all such writes that come within 50 ms of the first, up to 4 MiB.
A message may then carry the SHA-256 of the end of a command in place of those bytes.
Its receiver puts back only bytes with that hash, from a parcel or from its own entry in that slot. Otherwise the message counts as lost.
After a takeover, promises and the new leader's log likewise leave out, once, what their receiver has reported holding.

## Restarts and membership

A disk that was rolled back passes every checksum, so no start is trusted. Paxos sees each incarnation as a separate
acceptor, which never restarts and so never forgets. A node's restart is a change of membership, from one incarnation to the next.

- **R13.** A starting node has its incarnation chosen in the log by the others, and catches up past that slot. Until then it does
  not vote, grant or count in R5. Votes and grants of a superseded incarnation do not count, and a ballot names its owner's.
- **R14.** When too few voters are running for that, every voter must be up at one instant, and one more than a majority must have whole disks. That outvotes any
  minority of old ones: see [Restarting from disks](#restarting-from-disks). A disk that began empty is not whole. `perch recover` lets a bare majority go on,
  in a new **era** of the log: see [Forced recovery](#forced-recovery).
  No voter takes part if the scheduled backups' heartbeat names a slot that the restart would lack.
- **R15.** Voters change one at a time. A change is released like a write to all keys, and the next waits for that. A lease
  needs a majority of the applied membership and of every later one received. A node stops serving when it receives its own removal.
  A promotion waits while some voter's disk lacks both an earlier promotion and another voter's addition. So a cluster grows by one voter at most while another is down.
  **The log never adds a name that it has removed.** A node that has seen a removal released **shuts that name out**. It drops all that the name sends or passes on, except signatures (R21).
  It sends the name only answers to its reports, and the name's own signatures. A joined incarnation stops when such an answer shows later members, which a running majority has on disk.
  A node gives out its log or a snapshot only in a recovery, or if a majority of voters has answered it in the last 5 s. A voter that has later members from a running leader does not count. A process that has joined gets the log regardless.

The slots that a new leader must recover may themselves change the voters. So for each slot it needs promises from a majority of the
voters as of that slot. Where it lacks them, it proposes the slots before, waits until those are chosen, and goes on.

### Restarting from disks

A write is on a majority of disks, and a minority may be old or empty. So it may be left on one, and so may a promise to a higher ballot. The owner of a restart's ballot therefore keeps a **roll**:

1. It enrols one incarnation of each voter, when that promises or says that it is empty.
2. Each must then answer a renewal that was sent after the last was enrolled. An empty one must still be empty.
3. Phase 1 and each slot need all of the enrolled voters but the empty ones, in those incarnations. Only the owner can count them, and it tells the others what is chosen.
   If a voter restarts again, the owner starts a new ballot.

A majority of joined voters can also decide, as under any ballot. Once there is one, the leader returns to an ordinary ballot.

Why that suffices: step 2 shows one instant at which all those incarnations were running, and none could vote for a lower ballot. A minority of disks at most was bad then, so every majority
has a voter whose disk was good. Its promise tells what that majority chose before, and any later phase 1 meets its vote. Without step 2, or with the votes of other incarnations,
each voter in turn could answer from a bad disk, or lose the disk with which it answered.

Old disks may also be a majority of the voters that *they* know, from before the cluster grew. So a voter promises to no restart while it has heard of chosen slots that no node in reach holds. Nor does one that has
not joined, while its cluster file calls a node a voter that its log does not and that node is silent. If the node is heard, the voter's promise names it, and the owner waits for its promise too, since it may hold its own promotion.
Such nodes are believed only once each has answered a renewal that was sent after all their processes, and the voters', were first heard. So their words were true at one instant. The file is ignored where the old disks would have to be most of its voters. `internal/replica/restart/outgrown.go` has the details.

Whether the file may be ignored depends on who the voters are, and another disk's tail may change those. So the promise of a voter that ignores its file counts only up to the next change of members.
The voter judges again once that is chosen.

A restart ignores a name in the file that the disk knows to have been removed, since that name cannot have returned. The exception is a log that only releases up to 0.5 have written, which let names return.
Until such a log has a `Join` of a later release, its node hears and waits for the removed names that its file lists. It also joins no restart if another removed name claims slots that no node in reach holds.

### Forced recovery

With good disks a forced recovery is one round of Paxos, and loses nothing. With an old disk it may choose other values for slots that an absent
node has applied. Those who recover cannot tell which case they are in, so each recovery begins a new era. Eras are ordered numbers, and a node only moves up.
The nodes that take part are the era's **founders**. `perch recover` begins each of the first five steps only when all founders have finished the one before.

1. **Seal.** The command picks a number above all that it sees. A node with a whole disk syncs that number and describes its log, unless it knows one as high or hears a joined majority.
   Its process is then **frozen**: it never votes, leads or grants in its old era again. Each order names that process and number, and lapses after 10 s.
2. **Plan.** The command takes the longest chosen log, and refuses if chosen logs differ. It drops the unchosen tails that contradict that log, and runs phase 1 over the rest. A tail counts only until it differs from the plan.
   The founders must be a majority of every set of voters along the plan. It ends with a no-op and their `Join`s.
3. **Stage.** Each founder fetches what it lacks, with no deadline. Chosen slots, or a snapshot, go into its log, and the rest into memory.
4. **Commit.** Each founder enters the era and accepts the plan, in one synced batch. It keeps the clients' writes that this displaces in the file `DISPLACED`.
5. **Start.** The plan is chosen. A founder also starts when it hears a peer that has. If no voter has saved that, a later attempt with the same voters and more drops the entries that the plan added, in favour of any writes that it finds there. R4's wait covers old leases, and a node is a witness only once its disk knows that the era has started.
6. **A seal binds.** A sealed folder counts in no restart. Only the start of that era or a later one lifts the seal, or the chosen `Join` of a later process.
7. **One crossing.** Nodes of different eras exchange reports, but no votes, grants or log. A node enters a higher era only if that has chosen a slot, its own chosen log is a prefix of that era's,
   and no joined majority runs in its own. Its unchosen entries are displaced as it catches up: from the first slot that differs they are **void**, and no phase 1 takes them.
   A node that cannot cross keeps its data and waits. It sets the data aside only when a majority of its voters has held leases in another era for 2 s,
   or when some node has in a higher era while its own has no majority.
8. **Replaced processes.** Each folder lists the processes that ran on it, in `PROCESSES`. A process that is listed takes an even incarnation, which no release up to 0.5 did.
   The command warns of a folder that lacks such a process under its name.

Nodes compare logs by **digests**. Each slot names its **author**, the ballot that first proposed its value. Each checkpoint keeps the log's **lineage**, a chain of hashes over the last 64 changes of author.
It also keeps the digest at every change of members, which restarts do not age. Messages carry the last 64.

Why that suffices: the founders are a majority, so once all are sealed the old era chooses no more. A founder that restarts and rejoins meanwhile is another process, and never stages.
So when all have staged, all were sealed at once, and the plan has everything that was chosen. When all have committed, a majority has accepted the plan, and every later recovery finds it.
An attempt that stops before its first commit has overwritten nothing.

## Noticing a fork

This is a second line of defence, against old disks that have gone on alone, altered folders and bugs. No other rule relies on it. **R21** has three parts.

**Logs.** Every message names its sender's chosen log by those digests. A node drops all that comes from a peer of its own era whose log differs, or cannot be compared.
It sets its data aside only if a majority of its own voters has joined and runs one other log. Two majorities share a voter, so that never happens to a majority.
It **stops for good**, and keeps its data, if the other side renews leases and has changed its members since the logs parted, while its own side has not.

**Signatures.** Nothing in two logs says which is the true one. But a voter that has forgotten was on the true side first, and it can be shown that.

1. Each folder has a secret, which its copies share. After each change of members, each joined voter logs a **signature**: an HMAC of the cluster's id, the era, the version of the members, and the log's digest at that change.
   The log keeps each folder's latest, 32 in all.
   A folder of release 0.5 or earlier derives its secret from the node's private key. It is older than every signature, so it also believes one under its own name that it cannot check, unless a name that it shuts out has sent or relayed it.
2. Any node answers a report with the reporter's signatures, if the reporter's log may lack them. It does so even if that name is shut out. A thief of another node's key cannot forge one.
3. A node that has not joined, and is shown a signature that its log lacks, joins no restart while it has another log there, or while no node in reach holds that slot. A signature of a lower era bars nobody.
4. A joined node that is shown one, and whose log is no prefix of the sender's, stops for good if the sender holds a lease.
   It also does if the signature's era is no lower than its own, the sender is a voter, and its own voters are no majority of the sender's.
5. A node that stops saves that, hears nothing more, and tells the members of its log, which stop too.

**Results.** At each slot a node notes an **outcome**: a hash of its stream and of all changes to keys. Each checkpoint saves that hash. Each renewal names a recent slot, and the voter answers with its outcome there.
Each checkpoint also names its **source**, the node that worked its state out, and a snapshot keeps that name. Voters with one source count as one. When a voter's result differs from a node's own:

| a majority of sources | the node |
|---|---|
| has this node's result | goes on |
| has another | sets its data aside, and copies theirs |
| has neither | is in a **dispute**: it votes, but answers no client and gives no snapshot |

A dispute is saved. It ends when a majority of sources agrees, or when that voter agrees, is empty or is removed. A copy also refuses clients while its source says that it is in a dispute.
A node that starts answers once a majority of sources agrees with it. Failing that, a joined majority must agree, and every voter that it hears must have answered.

A voter becomes its own source once a majority of sources, or every voter, agrees with it in an **audit**. It asks for one by an empty write. Every voter then hashes its outcome and all its keys and values as of that slot,
and states the hash in its grants. Those hashes are compared like outcomes. A reader takes part until its copy is confirmed.

## Shares

- **R35.** A node may store only the common keys and its *share* of the bins. It still puts every change in its table, and pins that for a while. A miss outside its share goes to a *keeper* over the link (R36), readers first.
  - The keeper reads *High*, its applied slot; then the value; then *Low*, its started slot. If the key has not changed since the asker's slot, that slot is both. It needs no lease, but gives no *fact* during an install or a dispute.
  - The asker waits until it has applied Low. It takes the fact if that names its own log, the key has no entry, and High is no earlier than what its table has unpinned, or than the table itself. The read or write then starts again.
  - Of a value over 64 KiB, a fact has only the type and deadline, unless the command needs more.

So a table shows only its node's own prefix of the log, and R20 holds across shares.

- A folder's share never changes. It begins with a snapshot or a backup that was made after keys were spread. A join states it, so the log names the share of each member's present incarnation.
- In an audit, a voter sums a hash of the keys in each bin. So it can tell each reader what its share and the common keys should come to.
- Each node compares the inputs (R34) with the keys that it has in memory, and two keepers of each key with their disks. One that finds a difference keeps both values, and asks for an audit.
- A node with a share passes the barrier of a scan itself. A whole peer of the same log then lists the keys, once it has saved that slot. Without one, the scan reads a cut.
- **R37.** A *replica* is a voter and the readers of its region that the log names as its keepers. Together they store every bin: a join or a change of members that would end that has no effect. A join with a new share names more keepers if it must.
  - Each node saves how far its log is chosen, and reports that as *kept*. A slot is *safe* once, for every bin, a majority of the replicas have kept it on all their nodes with that bin.
  - A voter with a share trims only safe slots, however full its disk. Its log gives way to a snapshot only once that is safe. A node that lacks a slot asks those voters before it takes a snapshot.
  - Origins [slow their heavy users](../slow-keepers.md) for the disks of the keepers that a majority of replicas needs.
  - A process has joined (R13) only once it has kept its join. With a new folder or another share, that slot must be safe too.
  - A promotion or a removal waits until the change before it is safe among the running nodes that would remain. A keeper's successor is named by a change of its own.
  - A node that is outvoted (R21) or left behind by an era stops with its data, unless running nodes store all its bins. A forced recovery needs, for each bin, a running node whose chosen log the plan's goes on from.
- **R38.** A *cut* is all keys as of one slot, on several nodes. Its asker tells keepers of every wanted bin to expect a random id, and then puts that id in the log. Each holds its state as of exactly that slot until the asker hangs up.
  - A keeper answers only if its slot and its hash of results (R21) are the asker's, and it is in no dispute. The asker merges their keys in order. Scans, backups, exports and snapshots all read cuts, and fail if any bin has no keeper left.
  - If the log stands still, the majority may need the very snapshot that is asked for. The asker then uses the keepers that have saved exactly as much as it has.
  - A voter with a share takes the other bins' sums of an audit from its own keepers. If any of that data is an unconfirmed copy, its word counts as no source.

## Inputs

A logged command switches *spreading* on, for good. Every key is then *spread*, except pages and the keys under `bull:` and `asynq:`. Every node runs every write without reading a spread key from its store, so it need not have one.

- **R34.** Every node holds the newest value of each spread key that has changed since some slot, the window's *start*. The *window* is replicated state. When its newer half is full, the older is dropped.
  - A write's origin reads the window's *mark*: its last slot, and a digest of all its changes. Then it reads as much of each key as the write needs, and logs those *inputs* with it. It gives none for a key that it cannot read.
  - The applier takes a key from the window. Failing that it takes the input, if the mark is one of its own and not before the start. Otherwise the command is deferred, unless its token has a reply already.
  - A `WATCH` keeps its keys' deadlines, so an `EXEC` reads only the keys that it names. A chore passes over the keys that it lacks, and none is logged for a share that has no keeper in reach.
  - A read in the log has inputs only for deadlines. Its origin reads the values from its own table.

A key that has changed since the mark is in the window. One that has not still has the value that the origin read. So each command sees what it would see without spreading, and a hot key needs no second try.

## Retries

A `ONCE` token cannot be kept for ever, but a copy of its write can be delayed for ever: an origin resends a write until it is chosen, and
a paused node reads its sockets when it wakes. So a retry must not outlive its token.

- **R16.** The leader logs numbered **ticks**, each at least 5 s after it saw the last one released. Tick n applies only after n − 1. A token is
  forgotten 30 ticks after it ran. A `ONCE` write carries a tick. If its token is unknown, it has no effect when that tick is 30 or more old, or in the future.
  A node knows a tick once it has settled it, so no write that an earlier tick admitted is still to take effect.
  A client may state a tick that it saw before its first copy, and never changes it. Otherwise the origin states the tick that it knew
  *before the bytes arrived*, less 27.

Why that suffices: say that the first copy ran at tick T. A second can run only from T + 30 on, so its tick must be later than T. A stated tick is
not, or the first copy would have been in the future. Nor is an origin's, if the copy arrived within 2 minutes of the first being sent: 28 more ticks take 135 s on the leader's clock, which is 123 s even if that is slewed fast.

A write that is too old is answered `UNKNOWN`, since an earlier copy may have run. It uses up its sequence number like any other, and its origin never gives it another tick.

Whenever a node learns a tick, it notes how many bytes each client's connection has received, read or not, and whether the listen queue is empty. So an idle
connection has the latest tick, and input that has waited keeps an old one. A node that is cut off, catching up or just started knows only an
old tick, which is safe. After a freeze of 30 s a node also closes every client's connection, those in the listen queue included, because
their senders may hold more input back.

Each tick also states the memory for tokens, which is the least that any member has reported to the leader, and the number of users in the leader's file. Every `ONCE` write is charged to its user
when it runs, so all nodes refuse the same ones.

- **R27.** A write may state a **session**, a number and a **floor**. A session belongs to one user. Its floor is the highest that any of its writes that ran has stated, and a write below it has no effect.
  A reply is kept until the floor passes it, or for 30 ticks, and a session is forgotten with its last reply. A number that is not known faces R16's test of its tick.

Why that suffices: a write that ran at tick T states T or less. Until T + 30 its session is remembered, with its reply or with a floor above it. From then on it is too old.

A client raises its floor only past writes that it no longer waits for. An edge never raises it past the unanswered writes of a connection that has ended, since a later one could then run without an earlier one. It starts a new session.

## Founding and joining

Nodes ignore any peer with another **cluster id**. Three rules keep that id meaningful, whatever the operator's commands do.

- The id includes a hash of the founding members and of the backup, if there is one. So nodes with the same id start from the same state.
- A cluster takes its first ballot only when every founder has reported that the id is on its disk. So of two clusters that share a founder, at most one starts.
- An empty node takes a snapshot only from a node in its cluster file, and only of a cluster in which some node holds a lease. If its file names nodes of two such clusters, it waits.

An order to change the members, and a name's first join, hold only for the version of the membership that they were made for.

## Large clusters

From 20 members on, prompt reports from everyone to everyone would be too many. The node that brings the log into a region then
**speaks** for the leased readers that it feeds:

1. Those readers report their progress to their speaker alone.
2. The speaker's report lists them, by incarnation, with the lowest slot that all have reported receiving at its ballot. Any node takes
   that as each one's receipt, if it knows that reader at the same incarnation and ballot. So R3, R5 and R6 stand as they are.
3. Speakers report promptly to each other, and tell their readers what is released.

This is only a short cut. Every reader still reports to every voter each 50 ms, and reports to everyone as soon as its speaker is
silent or leaves it out, as it does one that is far from it or stays late (R10). Readers of different regions otherwise hear of each other more rarely
as the cluster grows, so they are slower to call each other silent, unless a majority of voters does.

## Overload

None of this bears on safety. An origin whose writes have become overdue keeps in flight only as many as the cluster has lately
released for it, and the rest [wait for room](../../docs/guarantees.md#overload) before they cost another node anything. It may always have 2 MiB in flight, or 128 KiB once a write has gone unchosen for 1.5 s. Reports carry a few flags by which nodes tell a busy
cluster from a sick node, so that an overload does not set off takeovers and probations. `internal/replica/pressure` has the details.

A write cannot be taken back once it is in the log, and a few bytes of command can be much work. So the origin estimates each command's work, and keeps only a window of
it in flight for each user (`replica/admit.go`). The entry states an **allowance**. Every node charges the command alike as it runs (`kv/account.go`), and one that passes its allowance has no effect.
That much does bear on results, so it depends on nothing but the entry and the values of its keys. The estimate and the window only decide what is logged.

No write passes a slow one, so slow ones [wait at their origin](../../docs/commands.md#work). **Loaders** read a slot's keys from disk as soon as it is received, by turns among users.
