# Where a write's last ten milliseconds go

On a clean `kestrel` with clocks within 1 ms, write p99 was [300 to 303 ms on real processes](runs/runs-on-rough.md), against a limit of 300. The simulator gave 290.

If no read is to wait, distance takes 280 ms: 75 to the leader, 75 to `apn`, and 130 for its receipt to reach `sae`. Jitter adds up to 6.
A write also waits for a round of four loops: its origin's, the leader's, a responder's, and that of the node that hears the receipt. The stop time covers nearly the worst of the last two.

Simulated rounds are 1 ms apart. A real loop naps for up to 3 ms between rounds, to make batches, unless it takes over 16,000 writes a second. We gave the simulator longer rounds:

| ms between rounds | 1 | 2 | 3 |
|---|---|---|---|
| write p99, ms | 290 | 295.8 | 299.8 |

The first is at 500 writes a second, and the others at 2,000. So naps can explain the whole gap. The longest nap is now 2 ms. An earlier stop time would have saved as much, but reads would have waited for it.

**The cost.** Five nodes at 2,000 writes a second took 1.32 to 1.50 cores with naps of 3 ms, and 1.45 to 1.52 with 2, in three runs each.
They shared two cores of a busy machine, so those runs' latencies are void. Nine runs on a larger machine were void too. The best of three gave 308.2, 307.7 and 300.3 ms, with naps of 3, 2 and 1.5 ms.
**So the gain has not been shown on real processes.** Nor do we know why writes were 1 to 2 ms slower than at 4277865.
