# A second feed for each region

## The problem
A region's voter takes the log from the leader and passes it to its readers. When it freezes, its neighbours fence it within 60 ms. But writes also wait for *their* receipts, and they have no log until they
have asked across the ocean for it. The target is a stall of 430 ms.

## The options
Simulated: three nodes a region, one voter paused, a write every 8 ms at each node, worst of 5 trials. Write stall in ms, and how often each slot crosses between regions while all is well.

| | `apn` | `sae` | `euw` | `usw` | worst on `wide` | copies |
|---|---|---|---|---|---|---|
| Turn to the leader once the voter is fenced | 479 | 448 | 369 | 307 | 600 | 4 |
| A standing second feed, from the leader to each region's first reader (9ce4c02) | 328 | 330 | 290 | 278 | 386 | **8** |
| **Turn after 22 ms of silence, to the voter that can start soonest** | 397 | **418** | 339 | 279 | 542 | 4 |

The standing feed is 90 ms better. It also doubles the log between regions, which is most of what a cluster pays for, and the leader's work in sending it, all year round. The transport's late copy could not
stand in for it: that is sent only on links that lose packets in bursts, and a feed with no parity is a round trip behind after every lost packet. We chose the feed on demand, which meets the target narrowly and costs nothing
while all is well. If 90 ms in a rare freeze are worth twice the traffic, the standing feed is four lines.

It needed no new message. A reader names its feed in its reports already, so it names another, and goes back when the first one speaks.
- **22 ms** is two missed requests for a local grant. A wrong guess costs one round trip's worth of log: a voter that freezes for 35 ms in every second adds 2 to 4% to the log between regions.
  A reader that has hiccups of its own waits as long as they last, so that busy hosts do not add to their own work.
- **The nearest voter, not the leader.** `apn` is 150 ms from the leader and 100 from `usw`, which has the log already. The way through `usw` is 7 ms longer, which writes then pay until the voter is back.
  A reader keeps such a feed only if it is within 10 ms of the best. `sae` has no nearer voter than the leader, and so sets the result.

## What went wrong on the way
- **A second stall on waking**, of 410 to 580 ms, which only real processes showed. A node that wakes says for a moment that the log is reaching it, and its readers gave up their far feed for it. In the simulator it had caught up by then.
  A reader now turns to a neighbour only if that has about as much of the log as it has itself.
- **The same after a rebuild**, at 314 to 329 ms. The voter said that it was current while its snapshot's source was still feeding it. It now waits until the leader's feed has arrived.
- **Regions of two nodes** got slower where only TCP passes, since the way from the nearest voter was cold. They cannot fence, so haste gains them nothing, and they go by the leader as before.
- A review found that readers stayed with a **leader that had gone deaf**, which never learns that it is replaced. A leader that hears no majority no longer says that it is current.

## On real processes
Nine processes in `use`, `sae` and `apn` on one busy machine, 25,000 writes a second, 0.1% loss, and `sae-1` paused for 3 s. Ten trials stalled writes for 383, 435, 440, 441, 442, 444, 456, 456, 566 and 741 ms,
where the usual stall was 291 to 337. The 741 had a takeover in it. So a freeze adds about 140 ms, as in the simulator, and **the target of 430 is met only where an ordinary write takes under 290**.
The five trials after the mend for waking had stalls of 341, 361, 418, 440 and 716 ms then, which that machine's noise may or may not explain. Neither figure has been measured on separate machines.
