# Testing overloads, idle paths and the keepers' pace

Someone who wrote none of it read and attacked what changed in the replica and between nodes from dd46bdd5 to 43f2ead0. **No answer was wrong, and no write was lost.**
Real processes had four cores of a very busy machine. Each figure is one run, unless it says otherwise.

## What is wrong

- **A backlog [crowds out TCP](../bugs/a-backlog-crowds-out-tcp-on-far-links.md) on far links with short queues.** That is old. Resting paths only moved a lucky seed, and were taken out.
- **Keepers that are short of CPU still lose their leases.** In the simulator all three did, while 150 writes a second of 150 were taken. Real keepers that were frozen for nine tenths of the time handed theirs back for freezing. The known issue has its row again.
- **The shorter excuse costs takeovers.** In 25 s of simulated overload on `kestrel`, nodes froze at random for 50 to 300 ms. Two runs of four had a takeover, and a lapse of the leader's lease. Before the change none had either.
  With the leader alone freezing for 170 to 250 ms, both builds had one takeover. Without long freezes neither had any.
- **With one slow keeper, the loss of another region brakes writes at once.** That is the rule, but the pace swings: from 12 to 124 of 150 a second, for a disk that takes 55. A stall of a second keeper's disk does the same while it lasts.

## What held

| | |
|---|---|
| The leader's shorter lease | It cannot make a read stale, and needs no level. Each request names its length, the holder counts what was granted, and a debt is never shortened (R1). A judged record with 0.10 among the nodes had 584,433 commands and no violation; 9 reads at an edge failed late. It had no overload. |
| A pause of the leader after 12 s idle, together with a loss of 2, 10 or 100% of datagrams | Real nodes on simulated time, with no loss on TCP, 12 runs each. With resting paths writes resumed within 575 ms on `kestrel` and 860 on `far`. Without them, 548 and 853. On real processes the host's noise hid any difference: both builds passed 1 s now and then. |
| 4,000 connections that come to an idle node, and pipeline reads | No refusal and no lapse, three times. |
| One keeper of three on a disk of 2 MB a second, under full load | 25,500 writes a second, against 23,500 at dd46bdd5. The brake never came on, nor with healthy disks. |
| A hung keeper, a slow replica, a keeper that returns, and origins that hear far keepers seldom | All that was offered was taken, in the simulator. A return beside a slow keeper ends the braking within a second. |
| A sole voter and its keeper, each on 50 MB a second, with and without the brake | A bulk load made 8.24 and 8.33 MB of log a second, and a pipeline 7.99 and 8.13. With stalls of 3 s, 5.1 and 5.2, and 8.5 and 9.5. |
| 32 layers, beside dd46bdd5: four shares, 500,000 keys and 800,000 overwrites | A whole `SCAN` took 2.9 s of CPU against 2.6, reads 2.1 against 2.0, and misses 1.2 against 1.1. All answers were right. We did not count the layers that there were. |
| Disks of 400 MB that fill | Both builds first refused at 250,000 keys, and stayed full at 417,000 and 420,000. So a small disk refuses for moments from three fifths of what it holds. |
| Reads that fetch ahead | Only read. The fetch answers nothing, and a read owns its keys and is never used again. |
| Marks of names, the cached best exchange and `feedPeer` | Only read. Each cache has one writer, and a mark is always followed by a comparison of the name. |

The changed tests of the turnstile and of the window are as strict as they were. The figure for disks that "stay full" is another measure than the first refusal, since it adds only 10,000 keys a second.

## Leads

- After braking, the pace grows by a factor of e in a second. From the least pace to 80 MB a second would take 6 s. No run came near that rate.
- A deep first level also counts as a filling disk. With much data, all keepers of a share may have one together.
- No keeper was made short of bandwidth, and no real disk hung.
