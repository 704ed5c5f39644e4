# How long a grant lasts

## The problem
When a holder freezes, writes wait until a majority of its grants run out. When its network hiccups for longer than a
grant has left, it loses local reads until the next arrives. One number sets both.

## Measured
Simulated, `kestrel`. The margin is what a grant has left on arrival. Stall is the worst of 20 pauses of a responder. Lapses are
counted over ten minutes in which, about once a second, one node's links stall for a random time.

    go test ./internal/lab/sim -run ExperimentLeaseMargin -experiments -v

| margin, ms | write stall, ms | | lapses, stalls to 50 ms | to 200 ms | |
|---:|---:|---|---:|---:|---|
| 80 | 613 | `████████████` | 7 | 597 | `████████████████████` |
| 100 | 633 | `████████████▋` | 0 | 419 | `██████████████` |
| 130 | 663 | `█████████████▎` | 0 | 320 | `██████████▋` |
| **180** | **713** | `██████████████▎` | **0** | **159** | `█████▎` |
| 230 | 763 | `███████████████▎` | 0 | 24 | `▊` |
| 300 | 833 | `████████████████▋` | 0 | 1 | |
| 500 | 1,033 | `████████████████████▋` | 0 | 0 | |
| 1,500 | 2,033 | `████████████████████████████████████████▋` | 0 | 0 | |

Stall grows one for one with the margin. We took the longest margin that keeps the stall under 750 ms with room for real
machines. A lapse costs forwarded reads for about as long as the hiccup, and never a wrong answer.

## One length, or one for each voter
A release needs only a majority of debts to end, and a lease only a majority of grants to be live. So each request names its own length.

| | worst stall |
|---|---|
| each voter's own round trip + 180 ms | 751 ms |
| the nearest majority's round trip + 180 ms; farther voters their own + 140 ms (**chosen**) | 710 ms |

The first was our guess, and missed by a millisecond. The voters that a stall waits for are the holder's *far* ones, which it
relies on only when a near one is down. The second gives those less and the near ones more, so it is better on both counts until a near voter fails.

## A wrong guess about the last millisecond
One simulated trial in 20 had a voter's readers stall for just over their 750 ms. Cutting its reserve by 90 ms instead of 80 changed nothing: the nearest majority's length was a floor for every grant. Dropping that floor for far voters gave 739.
