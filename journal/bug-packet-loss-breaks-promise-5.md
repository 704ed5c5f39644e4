# On links that lose packets, a takeover can take over a second

Status: open.

## How it shows
One packet in a thousand is lost between regions, under 5,000 writes a second. About one pause of the leader in three takes over 1 s. Leaders are also replaced with no fault.

## The cause
At that loss and distance, CUBIC's window carries less than the log, so a new leader is slow to send its backlog. Each lost report or promise also costs a round trip, whatever the window.

## What was tried
Real processes over delayed packets, on a busy machine, mostly with two clusters on five cores:

| | pauses over 1 s | the worst, ms |
|---|---|---|
| 580e070 | 4 of 12 | 1,425 |
| with the ways between all voters kept ready, and the other fixes for stalls | 19 of 28 | 2,404 |
| and a lane that stands by turns to BBR while it keeps losing packets | 6 of 20 | 1,267 |

So the other fixes made this worse, and the last row only makes up for that. It was kept, and `TestALaneThatStandsByIsPacedWhileItKeepsLosingPackets` in `internal/transport` holds it.
A likely reason, not traced, is that fillers meet losses too, which leaves CUBIC a small window that grows slowly.
Turning every lossy lane to BBR was run only on an overloaded machine, where 5 of 8 pauses missed.

Hiding a loss would take a second copy or a repair code, which TCP does not offer.

## The test
`TestLeaderPausesWhilePacketsAreLost` in `internal/sim` is expected to fail. The simulator's losses do not shrink a window, so it needs 2% loss to show the bug in most seeds.

## The cost
After a takeover on such links, the new leader's lanes have BBR for up to 30 s, with [its tail](tcp.md).
