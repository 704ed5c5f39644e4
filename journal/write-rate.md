# Why 100,000 writes a second were refused

In 15 runs of 19, 100,000 writes a second had met refusals or a long tail ([write-path.md](write-path.md)). The figures here are from one 32-core AMD EPYC virtual machine that ran nothing else: five
nodes on four cores each, the `kestrel` delays through proxies, 2 million keys, 50,000 reads a second, and every write under `ONCE`. **Nothing here was run at full size.**

    perch dev --network proxies --no-sentinel --binary PINNED
    perch bench --config F --keys 2000000 --skip-load --reads 50000 --connections 4 --once --warm-up 3s --warm-up-writes 25000 --writes 100000 --duration 14s

## Three causes
**A hiccup was taken for an overload.** Once an origin's oldest write was 100 ms late, it kept in flight only what had just been released, or 4,096 writes. During a stall nothing is released, and at
20,000 a second an origin has 5,400 in flight anyway. So any pause of over a tenth of a second, at any responder, had writes refused in every region. At 25,000 a second the same 4,096 last for 0.8 s,
which is why that rate never showed it. An origin now goes by its earlier rate for the first 2 s (`replica/pressure.go`).

**There was little room to catch up.** The loop took 6.5 to 7 µs a write, and the cluster carried 112,000 to 131,000 a second. With a fifth to spare, a stall takes five times its length to drain. A machine that is a fifth
slower never drains it, which would explain a p99 of seconds.

**Tokens ran out of memory.** Each was charged about 115 bytes, so by the quota's arithmetic a node of 24 GiB had room for 60,000 to 80,000 a second. A step that lasted over two minutes would have met `OOM`.
The index now has one word for a token, and the charge is about 70.

## The loop
It waits for memory: a write is visited three times, tens of milliseconds apart, and 40,000 in flight do not fit in any cache. No function has over a tenth of its time.

| change | |
|---|---|
| Real prefetch instructions, for the slot, the command, the mark and the token too | The loads that stood in for them had to complete. |
| Writes with one stop time share one wait | Every round had looked at each of thousands: 7% of the leader's loop. |
| A token's tie is its seeded hash, and no SHA-256 | 4%. Ties need agree only within a node. |
| A batch's keys are sorted for Pebble, and its buffer is kept | From 2.9 to 2.3 µs a write, on the state's goroutine. An earlier try had gained nothing; batches are larger at these rates. |
| Slots, commands and the gate's keys are reused (fb7ad9b, removed again) | Nothing, for the second time. See below. |

| offered 200,000 a second, thousands carried | |
|---|---|
| before (e86d86d) | 113 / 130 / 122 |
| all of the above, newest freed first | 140 / 156 / 160 |
| oldest freed first | 150 / 151 / 163 |
| **no reuse** | 155 / 159 / 161 |

The first row is from an earlier sitting, with TCP between the nodes and twice the keys. In a sitting between the two, also with TCP and 2 million keys, the new code carried 133 / 157 / 150, the first on a busy host.

**So 250,000 is missed.** The loop is then 85% busy, at 5.3 µs a write: 2.4 to execute and commit, 0.6 to choose, 0.5 to settle, 0.5 to parse, and the rest in small parts. The next step would be to split it
in two ([execution.md](execution.md)). The state's goroutine would follow at about 400,000.

## The step
In turn. The first run of each met a busy host, which withheld 94 CPU-seconds. All are void, as the generator was over 1 ms late.

| from 25,000 to 100,000 | b12bfda | 2340682 |
|---|---|---|
| failed requests | **10,577** / 0 / 0 | 0 / 0 / 0 / 0 / 0 |
| write p99, ms (aim: 320) | over 1% refused / 303 / 293 | **401 / 328** / 318 / **329** / 316 |
| read p99, ms, with clocks 50 ms apart | 612 / 64 / 62 | 43 / 40 / 40 / 40 / 39 |
| to 130,000: write p99 | | over 1% refused / 527 / 371 |

The first release gives few writes a stop time, so its writes are quicker and its reads slower.

A last sitting was to run for three minutes, through the expiry of tokens, and to repeat the step on emulated packets. Its host withheld a sixth to two thirds as much time as it gave, and both
ran past their time limits. The one figure that it gave was bad: at 25,000 a second, 22% of writes failed and a lease lapsed. So **no real run has lasted until the new tokens expire**.

## A false alarm
Two runs reported stale reads. Each had begun within a second of an overloaded run on the same keys. The generator used to leave with writes in flight, and the next one's checker took those for old values.
It now waits for its last answers, and no run has reported a wrong answer since. We did not trace the values themselves.
