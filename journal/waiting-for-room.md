# Writes wait for room

**The problem.** Once an origin's oldest write was 100 ms overdue, it refused all writes beyond its window at once. A pause of 150 ms at one follower made writes fail at 80,000 a second. One long pipeline made its own writes overdue, so [an idle cluster refused most of it](bugs/one-pipeline-is-mostly-refused.md).

## What was built

The window stays. What does not fit now waits in package `inbox`, in a line for each user, for up to 1 s. The simulator runs the same inbox, where it had a copy of the loop's checks.

| the inbox is | a pipeline | a tagged write |
|---|---|---|
| queueing: a write was held back, or has waited 50 ms | is not read beyond 16 KiB of pending commands, unless it has had no reply for 500 ms | waits |
| crowded: it holds 8 MiB | is not read | waits |
| shedding: a write has waited in vain, and the queue has stood since | as when queueing | is refused on arrival while the oldest has waited 50 ms |

A node that is full and whose writes are stuck still refuses at once. Its clients would do better elsewhere.

An origin also takes nothing while over 8,192 released commands wait to be run. Taking a write costs a fifth of running it, so the backlog would otherwise grow until the window closed, 100 ms later.

## Options

| option | verdict |
|---|---|
| Use the lines in which costly commands wait | Cheap commands may pass those lines, so the newest write would take each place that came free. A cheap write would also wait behind a costly one. |
| Always wait, and refuse after 1 s | In a lasting overload every write that is taken has waited a second, and every refusal comes a second late. |
| Shed once the queue has stood for 1 s | It stands for longer than that after a change of leader, although no write waits as long. So shedding begins only when one has. |
| Stop reading tagged connections too | Their reads would wait behind the writes. Such a connection may now have 131,072 commands pending. The old 16,384 were less than one region's share of the target has in flight. |
| Let only the loop say when to stop reading | Many pipelines can fill the inbox while the loop runs one long command. Connections now set `crowded` themselves. |

Lines that all find no room keep their order, so the first would have taken all the room that came free in each round. A line that got nothing now stays in front (`TestLinesShareRoomThatComesALittleAtATime`).

**The price.** The server cannot tell a long pipeline from an untagged client that sends faster than the cluster can write. Such a client is now slowed by TCP, as at Redis, and not refused. Its writes can be answered over 4 s after it sent them, which [was already so](bugs/late-answers.md) beyond 16,384.

## Measured

On a busy machine, with five regions on one core for each node:

| | |
|---|---|
| `BenchmarkOverload/writes` | peak 109,000 a second; at three times that, 95,000 (87%) in 645 ms, with 241,000 a second refused on the same cores; no lapse and no ballot; normal again after 750 ms |
| a follower paused for 150 ms, at 50,000 `ONCE` writes a second | none of 752,000 failed |
| the leader paused for 3 s, at the same rate | none failed in the other four regions |

## The window collapsed where writes were slow without a queue

A run with one voter and a reader 200 ms away refused 62% of the voter's 50,000 writes a second, with its cores half idle. An origin reckons how long a write should take from the round trips to the *voters*. Anything over 100 ms more it took for a queue, and shrank its window. That never helped, so the window fell to its least, 4,096 writes. The fault was old, but no cluster had been quick enough to need more than that.

To count readers in would have mended one cause of several: slow disks and detours do the same. So an origin now learns a baseline from its quickest writes, up to 300 ms beyond what distance explains. It lets that rise only while it has little in flight, or an overload's own queue would raise it again and again. The same run then refused nothing.

A first test for this passed without the fix. With a backlog always waiting, a window that is released in one lump grows by itself. Only the writes' waits showed the fault: 378 ms beside a far reader, where they take 223. With syncs of 140 ms they took up to 542 ms, and still 419 with the baseline, because the window faded between two lumps. It now holds its peak for as long as a write should take, and they stay under 330.
