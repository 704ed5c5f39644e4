# On narrow links, one pause stopped all writes for minutes

Status: partly fixed.

## How it showed
Links of 15 Mbit/s were 60% full. One node that did not lead was paused for 3 s. Takeover followed takeover, and in one run no write succeeded for 194 s. A cut of all links for 3 s did the same.

## The cause
Three things sent data again without regard to what was still queued, and each set off the others:
- Each change of route sent all that was in flight, ahead of a healthy voter's log.
- A full link made the leader seem slow, and its lost packets made it seem silent. Each new ballot sent the unchosen writes again.
- Each origin could keep 2 MiB in flight. Five of those take such a link longer than a write may wait, so all writes timed out.

## The fix
- The log takes no detour to a silent peer. Before it takes one to a peer that is behind, it waits four times as long as that peer is late (`routeLog`).
- While the link from the leader is full, its probes may be later, and it may be silent for 0.3 s longer (`watchLeaderLink`).
- Once a write has gone unchosen for 1.5 s, its origin keeps only 128 KiB more in flight, or what it has lately had released (`admits`).

| real processes, 15 Mbit/s, on a busy machine | before | after |
|---|---|---|
| a follower pauses, links 60% full: the others' longest stall | 23 to 196 s | 487, 686 and 794 ms, with no takeover |
| all links are cut for 3 s, 80% full: from their mending until every node writes | over 88 s | 2.3 and 4.0 s, with two takeovers |

## The tests
`TestAPauseOnNarrowLinksCostsNoTakeover` in `internal/sim` failed before. `TestNarrowLinksRecoverFromACutOfAll` and `TestLeaderPausesOnNarrowLinks` each failed in two seeds of four.
The simulator's links lose no packets when they are full, so only real processes showed the need to excuse silence.

## What is still open
The cluster now comes back, but a backlog on links that are nearly full takes over a second to pass. `TestLinksThatAreNearlyFullAreCut` shows 1.6 s, and is expected to fail.

## The cost
- A leader that stops while its links have been full is replaced 0.3 s later.
- A leader whose own links carry between half and all of a log of over 256 KiB a second is kept until its probes are 1.5 s late, or for a ballot's first 10 s.
- In a stall of over 1.5 s, some writes get `TRYAGAIN` that would have waited.

## What failed
With the first two fixes but no excuse for silence, and no smaller window, the cut still cost nine takeovers, and no node had recovered after 22 s.

**Second reading.** Two more cases are open, each with a log of 800 KiB a second and links of 512 KiB a second. Their tests are expected to fail.
- `TestOnlyTheLeadersLinksAreTooNarrow`: writes stall for about 3 s, and some fail, before the leader is replaced. At 580e070 they stalled for 0.5 s and none failed, so the excuse for a full link caused this.
  It stays, because the stall that it mends lasted for minutes.
- `TestOneLinkCarriesMuchButLessThanTheLog`: the voter goes round the link, finds that it carries the ballast, and goes back to it about every 15 s. Each time, the other nodes' writes stall for 1.2 to 1.3 s.
  580e070 had a stall as long.
