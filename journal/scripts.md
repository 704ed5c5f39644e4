# Which Lua runs a script

Decided: our own evaluator, with only the parser from gopher-lua. [scripts-in-the-log.md](scripts-in-the-log.md) has how scripts fit the protocol.

## The problem
Of 37 uses of popular libraries, 12 worked on Perch and all 37 on Valkey. Every lock and rate limiter needs `EVAL`. Without it django-redis falls back to a
read and a write: 100 `incr`s from ten threads counted between 10 and 38, with no error.

Redis runs a script once and replicates its effects. Perch runs every command on every node, and again after a restart. So a script must give the same
result everywhere, stop at the same step everywhere, and never crash or stall a node: whatever it did to one, it would do to all.

## Options
No Go module with the reference Lua 5.1 was found. Shopify/go-lua is 5.2, lacks `match` and `gsub`, and failed 8 of 32 hostile scripts. arnodel/golua, modernc.org/lua
and a fork of gopher-lua with a memory limit were not available, and were not run. A prototype of our own was compared with gopher-lua:

| with 1 million steps and 16 MiB | the prototype | gopher-lua 1.1.2's VM, with the tree rewritten to count steps |
|---|---|---|
| crashed or hung, of 32 hostile scripts | 0 | 8, of which 7 in its libraries |
| of 47 more | 0 | 13 |
| the worst of them | 82 ms, 67 MiB | over 5 s |
| same results and steps on amd64, on arm64 under QEMU, and in reverse order | 142 of 142 | not run |
| same as Redis 7.0, in two sets of cases | 64 of 67; 39 of 46 | 29; 24 |
| a small script | 1.4 to 2.7 µs | 4 to 12 µs |

New libraries would not have saved that VM. It gives `2,2` for `local a,b=1,2 a,b=b,a`, panics on growing varargs, and hangs on `#t` after a delete.

Real clients of BullMQ, asynq, redsync, redis_rate, rate-limiter-flexible and django-redis ran on the prototype. Of 363 runs of 72 scripts that were replayed in
Redis's Lua, 350 gave the same commands and results. The other 13 differed in the order of keys in JSON. The dearest took 38,409 steps.

## What the review of the prototype changed
- **A bug in the evaluator was a panic.** Every node would meet it at the same step, and again at each restart: one script could end a cluster for good. It is now an
  error, and the script is undone. A panic inside a command still ends the node, since that may be its own disk, and to reply would fork the data. The fuzzers fail on that error.
- **Compiled code goes by the source, not by its SHA-1.** Two sources with one SHA-1 can be made, and nodes would run whichever each had compiled.
- **Line breaks in `{ok=…}` and `{big_number=…}`** would have let a script forge the next reply of its connection, which at an edge is another client's.
- `loadstring` of 190 literals such as `4.9e-324` took 121 ms within the budget, since each takes strconv's slow path. A source may now have 50, and pays for them.
- A 16 MiB string that grew by `append` took 116 ms, in five copies. Buffers now double: 48 ms, which is the worst of 93 hostile scripts (`BenchmarkHostile`).
- Added: `struct`, `setresp` and the RESP3 replies, shebangs, `loadstring`, `_G`, trigonometry, `os.clock` (it counts steps), the rest of `cmsgpack`, and Lua's wording of errors.
  Numbers reach commands as in Valkey 9 (`0.1`, not `0.10000000000000001`).

`testdata/language.txt` has the scripts whose replies are Valkey 9.1's to the byte, in both versions of the protocol. `testdata/own.txt` has the 15 that differ: the order of `pairs`,
`#` of a table with holes, `-nan`, the last digit of some powers, addresses, random numbers, `goto` as a name, deep tail calls, and two texts of `struct`'s errors.
There are no coroutines, `string.dump`, hyperbolic functions or `redis.acl_check_cmd`. The prototype's run on arm64 was not repeated, and real arm64 hardware is untested.

## Speed
One node and Valkey 9.1 without persistence, each on two cores of a busy machine, under `valkey-benchmark` with 16 pipelining connections. Microseconds of processor for each command:

| | Valkey | Perch at first | with operands |
|---|---|---|---|
| `GET` | 0.6 to 0.8 | 0.75 | 0.82 |
| `SET` (Perch syncs it) | 0.8 to 1.1 | 16.4 | 15.6 |
| `EVALSHA_RO`, one `GET` | 2.0 | 3.0 | 2.4 |
| `EVALSHA_RO`, 100 `GET`s | 64 to 88 | 32 | 22 |
| `EVALSHA_RO`, a loop of 10,000 sums | 97 to 102 | **713** | 225 |
| `EVALSHA_RO`, `fib(15)` | 58 to 72 | **615** | 172 |
| `EVALSHA_RO`, 200 objects to JSON and back | 228 to 247 | 392 | 267 |
| `EVALSHA`, a rate limiter | 3.8 to 5.0 | 27 | 27 |
| `EVAL`, the same | 5.3 to 5.7 | 26 | 27 |
| `EVALSHA`, 100 `HSET`s | 143 to 154 | 532 | 423 |
| `EVALSHA`, the limiter behind 40 KB of functions | 13 to 14 | 93 | 72 |
| `EVAL`, the same | 100 to 112 | 578 | 478 |

The worst gap that was the scripts' own was plain computing, at seven to nine times. The prototype kept each number in a Go interface, and each call's arguments, slots and results in
new slices: 28,447 allocations for the loop, and 7,907 for `fib`. Compiled code now passes an `operand`, which holds a number as it is, and calls borrow from a stack. That is 9 and 11 allocations.
In `BenchmarkRun` the loop went from 700 to 174 µs, `fib` from 596 to 139, and an unlock from 1.2 to 0.56. The two changes were not timed apart.

What is left of the writes' gap is mostly the log's: a `SET` costs 16 of the limiter's 27 µs. Each `HSET` rewrites its whole hash. `EVAL` puts its source in the log and in the stream.

Plain commands, before and after scripts landed, in 20 alternating runs: a packet of 16 reads took 2,082 and 2,074 ns at best, and a `SET` in the state machine 464 and 516 ns (medians 782 and 850).
That is at most 70 ns of a write's 14 to 16 µs. Three runs of whole nodes gave 0.71 to 0.74 and 0.68 to 0.78 µs for `GET`. For `SET` they seemed to show a loss of a tenth, but the newer build always ran second. Eight runs of each in mixed order gave medians of 14.4 and 14.6 µs.
