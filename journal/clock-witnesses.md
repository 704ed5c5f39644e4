# Reads on uneven geographies: a third voter, and notices

**The problem.** With perfect clocks and a bound of 1 ms, read p99 was [61 to 172 ms on 7 of 10 random geographies](one-sick-node.md#on-real-processes).
Half the difference of a link's two ways looks like an offset, so [good clocks were taken for bad](bugs/lopsided-links-pass-for-bad-clocks.md). With wider bounds two geographies still missed.

## What messages can show
- **A right answer rests on the operator's promise.** The check is a defence against a broken one.
- **One link proves a clock wrong only if a message arrives before it was sent.** All else assumes that the two ways are about equal.
- **Three links prove something about links.** Add up the seeming offsets round a circle of three nodes. Every clock cancels out, so what is left is lopsidedness. No wrong clock that stands still can produce it.

## Options
| option | result |
|---|---|
| Distrust a clock only on a proof | Not built. Every geography would pass. But on `kestrel` a clock 40 ms out would make reads stale, and is harmless today. |
| Double the margin | Not built, for the same reason at half the size. |
| Widen the node's own bound to the seeming offset | Not built. It is safe, but by arithmetic reads wait 25 to 40 ms. |
| **Keep the margin, and let a third voter give a second route** | Chosen. Two clocks seem close if they do so directly, or by way of a witness. `clocktrust/circles.go` has the rule. |
| The same, if most witnesses agree | In a model of 5,000 geographies, 2.8% still had a link that seemed apart, against 0.14% with any one witness and 59% with none. If jitter takes 2 ms of the margin: 20%, 2% and 94%. |

With three voters there is one witness, and that model leaves 2.4 to 12% of geographies, from 24 to 55%.

**What it costs the defence.** On even links, nothing: a property test finds the same verdicts with and without witnesses. No proof is ever excused.
Where a circle is uneven, a wrong clock can now hide behind the lopsided links of a witness, as it could behind its own. That adds at most a twentieth of the round trip to what may go unseen on a link.
No rule avoids this, since good clocks give those same exchanges. [The documented limit](../docs/guarantees.md#what-cannot-be-noticed) of half a round trip stands, and the simulator's excuses are unchanged.

## A witness excuses no clock that has moved
We attacked the first version on `random-1` to `random-60`, with a bound of 1 ms. One clock broke the promise under a hot key. These are the runs with a stale read, of 60.

| the clock is out by | 10 ms | 15 | 20 |
|---|---|---|---|
| 6106633, after a step or a restart | 11 | 0 | 0 |
| witnesses (43cebb6), after a step | 30 | 9 | 1 |
| the same, after a restart | 27 | 9 | 2 |
| now, after a step | 5 | 3 | 0 |
| now, after a restart | 8 | 3 | 0 |

A new route changes a circle, and a moving clock does not. So a node remembers the offset at which both clocks were trusted, and a lean excuses no growth beyond it.
A voter that restarts has lost that memory, so its peers' grants tell it. A reader that restarts, or a clock that is wrong from the cluster's start, has only the first version's defence.
6106633 owes its zeros partly to distrusting good clocks too. The simulator's excuses cover all the stale reads that are left. They did not cover 16 runs of the first version, nor one of 6106633.

A clock that was a few milliseconds wrong when it was first trusted, and is then slewed right, has moved too. If its links need a witness, it may be blamed until it and its peers have restarted.

Two clocks that seem close now also stay so while any quick exchange of the window agrees, and the best is within 2 ms more. On `random-77` one window of jitter had ended a node's trust, and read p99 was 125 ms.

## Where the leader is a detour
On about one geography in ten, no stop time keeps both limits: [receipts go by way of the leader](stop-times-from-releases.md#results), and writes cannot afford to wait for the last.
[Notices](notices.md) send receipts straight from the origin. So the planner now also asks for them when a stop time is within 3 ms of making reads wait, and they would help.
They cost what that page says. `kestrel` with good clocks does not need them.

## Simulated
`random-1` to `random-110`, a bound of 1 ms, and one key that is written 500 times a second. A geography passes if read p99 is at most 2.1 ms, and write p99 at most 80 ms over the floor.

| | pass, of 110 | `random-4`: read p99 | its write p99, over the floor |
|---|---|---|---|
| witnesses | 98 | 17.5 | 78 |
| and notices, and trust that outlasts jitter | 109 | 2.0 | 29 |

About one geography in seven then has notices. The miss is `random-85`, where [all links of one region lean alike](bugs/lopsided-links-pass-for-bad-clocks.md).

At 54e15df, all of `random-211` to `random-310` passed. So did `random-111` to `random-210`, with a draft of that commit.

## On real processes
`steady` with `in-order` clients, a bound of 1 ms, 200,000 keys, and 20,000 reads and 2,000 writes a second for 6 s. Five clusters ran at once, each on six cores of an AMD EPYC virtual machine.
6106633 and 54e15df took turns, three times. These are the p99s of the second turn, in which no run was void.

| `random-` | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| read, before | 1.9 | 78 | 12 | 12 | 1.9 | 25 | 145 | 116 | 143 | 87 |
| read, now | 2.3 | 1.6 | 1.5 | 2.2 | 1.5 | 1.5 | 1.6 | 1.9 | 1.8 | 1.4 |
| `PING`, now | 2.2 | 1.5 | 1.5 | 2.2 | 1.6 | 1.4 | 1.6 | 1.9 | 1.7 | 1.5 |
| write, before | 253 | 383 | 319 | 360 | 301 | 332 | 405 | 337 | 349 | 313 |
| write, now | 255 | 313 | 323 | 321 | 313 | 312 | 366 | 250 | 282 | 257 |
| the best leader's floor | 199 | 260 | 273 | 276 | 249 | 268 | 307 | 223 | 268 | 218 |

In the first turn, reads were within 0.4 ms of `PING` and writes within 75 of the floor, but six runs were void. In the third, the host withheld processors for 411 s in all while 54e15df ran.
All ten were void, with reads of 91 to 413 ms and `PING`s of 67 to 216. No run had a wrong answer or a failed request.

## Found on the way
- **A leader with a bad clock kept the lead,** so no write had a stop time and every region's reads waited. It now hands over, as one with a poor time daemon did, if reads meet writes.
- **A new leader began with 6 ms of lateness,** where these networks need 10. Read p99 was 4 ms for a second. It now starts from its predecessor's estimate, up to 20 ms.
- **Stop times of announced writes counted on the votes of silent voters.** In the seconds after a voter's crash, read p99 was 26 ms. It is under 3.

## What went wrong
- The first test for notices asked whether the plan made reads wait. A plan leaves lateness out of that, so notices flapped on one geography and stayed off on two.
- Notices came on after a leader's pause on `kestrel`, since the planner's model counts every vote. Writes then took 367 ms. Reads no longer call for them while a voter is silent.
