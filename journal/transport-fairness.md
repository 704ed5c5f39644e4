# Sharing a link with BBR

## The problem
Beside Linux's BBR, a backlog of the log got [2 to 12%](transport.md#sharing-a-link-with-tcp) of most links. BBR fills the queue in every eighth round trip and heeds no loss, and we backed off each time.

## The rule
A narrow link delivers its most while it is full. On a shared one a sender gets less just then. After two such squeezes the link is *contested*, and the sender holds a *claim* (`claim.go`).

`BenchmarkBesideTCP` runs the kernel's own flows on an emulated link of 50 Mbit/s. These are what we sent and what TCP delivered, in percent of the link, from single runs of 40 s on a busy machine. What exceeds 100 was lost.

| | queue of 10 ms | 25 | 60 | 250 |
|---|---|---|---|---|
| BBR, 65 ms, before | 7 / 90 | 12 / 87 | 10 / 89 | 33 / 66 |
| now | 38 / 74 | 43 / 71 | 51 / 67 | 55 / 45 |
| BBR, 150 ms, before | 4 / 93 | 10 / 89 | 4 / 92 | 2 / 91 |
| now | 44 / 71 | 51 / 68 | 74 / 58 | 117 / 33 |
| CUBIC, 65 ms, now | 45 / 50 | 53 / 45 | 48 / 52 | 39 / 61 |
| CUBIC, 150 ms, now | 68 / 24 | 50 / 45 | 44 / 55 | 40 / 60 |

The 117 came of our own losses raising the claim. It has since been capped at what the link has delivered, and only the simulated tests were run again.
A log that needs an eighth of a link is now carried whole beside a simulated BBR. Its median delay is still 60 to 280 ms, since that flow fills the queue and causes losses.

## What we tried, in order
Shares are of the log's own bytes beside a simulated BBR, unless they say otherwise.

| step | result |
|---|---|
| Back off no further than to the best since the last back-off | Still 0 to 3% of a short queue. A link that narrowed kept a queue of 1.4 s. |
| Hold a claim after two squeezes | No better. The rate had collapsed while only reports were sent. |
| Never back off (by mistake) | Only 3 to 5%. The model paced single packets, which locked our batches out of a full queue. Linux sends a millisecond's worth, and so does the model now. |
| An idle sender learns no capacity | 7 to 22% |
| A claim may be twice what the log needed before | A log of an eighth of the link: all carried, where as little as 36% was |
| The claim grows with the loss | 20 to 32% |
| CUBIC's fast convergence | The link was used to only 82% in one case. Dropped. |
| Grow slowly near the best that the link has delivered | A surge to twice the capacity had been crushing CUBIC. |
| A queue is of others only if two pauses leave half of it | Alone on a link that narrowed to 5 Mbit/s, the reports' p99 fell from as much as 1.6 s to under 80 ms. |
| The usual loss needs 1,000 packets | Three real runs in four of one case had left CUBIC 3%. We think that one lost probe passed for the usual loss. One run since was fair. |
| Try 2.5 times the best, for as long as that finds more | Some real runs had left us 4 to 5%, after a first burst that met a full queue. One run since was not stuck. |

The last two have no test of their own: the simulated flows did not show them.
Several senders of ours on one full link, and BBR's later versions, were not tried.
