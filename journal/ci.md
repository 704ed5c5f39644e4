# A CI of lanes, side by side

The first sections tell how the lanes came about. [Twelve minutes](#twelve-minutes) has how they share the cores today.

## The problem

At 4277865, `.ci/run` took 38 minutes on 32 cores, and the README's test command 28. Both ran one package at a time, because the simulator takes every core and
[stock clients time out](bugs/flaky-tests.md) unless they get one at once. So most cores were idle most of the time. The aim was 15 minutes, with every test, seed and mutant still run at the same limits.

All figures below come from a 32-core virtual machine that other work kept at a load of 20 to 80. Each is from one run unless it says otherwise.

## What runs

`internal/lab/ci` makes a list of jobs from `go list` and the `go.mod` files, so a new package or module needs no edit. `.ci/run race` runs one lane, and `.ci/run -only api/server` one package.

- Each job has four cores and a network namespace to itself. A package that starts clusters has six, for four tests at a time. On four cores `compat` kept 64% of them busy, which leaves little for a burst.
- The simulator starts on a quarter of the cores, before anything is installed. Once the last job has started, each core that comes free goes to it.
- The programs are built once (`internal/lab/harness`), and the tests are compiled before any job starts.
- With under eight cores, the jobs run one after another on all of them.

| | at 4277865 | with the lanes, at 8e40d0b |
|---|---|---|
| tests outside the simulator, with `blackbox` | 878 | 949 |
| tests of the simulator | 707 | 708 |
| seeds and trials | 15,659 | 15,663 |
| mutants | 727 | 773, at 63b717a |

The first column counts what `go test -list` prints, the rows of the mutants' table, and the seeds that `playAll` is asked for with `CI` set. The second is what the lanes reported, with the ten tests that skip unless a flag asks for them.

## Where the time goes

Each lane was timed by itself. The sum is an estimate.

| work | cores | time | core-seconds |
|---|---|---|---|
| install and compile, with empty caches | any | | 2,150: 1,050 of CPU, in about 90 s of 24 cores |
| the README's command | 4 | 394 s with an empty build cache | 1,350 with a full one |
| tests | 4 or 6 | 762 s in a row | 4,050 |
| the race detector | 4 or 6 | about 1,700 s in a row, of which `kv` has 400 and the simulator 229 | 7,200 |
| mutants | 4 | 186 s at idle priority | 750 |
| vet and the linter | 4 | 90 s | 360 |
| the simulator | any | 517 s on about 16 | 8,550 |

That is about 24,400 core-seconds, or 13 minutes of 32 cores if none is left idle. It leaves out tests that were added after their lane was timed.
The machine's load made each figure somewhat too high. The first whole run on an idle machine took 12 min 13 s, with 17,368 seeds and 827 mutants. It failed one seed and two mutants, [which](bugs/a-cut-passes-for-freezes.md) were [mended](recovery-by-seal-and-commit.md#two-mutants-that-came-to-survive).

Much of what remains is cores that a job holds and does not use: `api/server` sleeps, and `kv` under the race detector has one goroutine for four minutes.
Two cores for packages without sockets would save an estimated 50 s. We kept four, since nobody had run those tests on fewer beside a full machine.

## The mutants

They took 8 minutes or more, mostly on one core. Each first played its test without the mutant, and three searches thus played all 1,000 seeds of `TestSeeds`.

- A mutant of a simulated test no longer does. The simulator's own run plays the same seeds with the guard, and a seed decides its run. A mutant of any other test still does, since that test goes by real time.
- It also stops at the first seed that fails. If that seed fails in another way than the one named, all seeds play, as before. So the same mutants are accepted.

Together: 34 s with 16 at a time, and 305 s of CPU. We did not time the two changes apart.

## The simulator

CPU seconds, user and kernel, for five tests with their usual seeds at `GOMAXPROCS=32`:

| | user | kernel |
|---|---|---|
| before | 559 | 50 |
| messages are encoded only for digests that something reads | 384 | 22 |
| and a ballast of 64 MiB a core, with `GOGC=100` in place of 800 and a limit of 4 GiB | 348 | 22 |
| a ballast of 128 MiB a core (chosen) | 313 | 21 |

The second row also has the tests made parallel. By the profile, encoding itself was 13% of the time. The rest of that row's gain is probably its garbage, which pressed the heap against the limit,
so that pages went to the kernel and back. At `GOMAXPROCS=4` the same step gained 17%, and the ballast nothing. The whole run's peak is now 16 GB on 32 cores.

189 tests were not parallel. With `-short` they ran for 224 s, one after another, before any other began. With about 70 of them parallel, that is 25 s, and the run takes 81 s in place of 267.
The digests of all 1,713 runs of `-short` are the same before and after.

What is left is flat: the replica's own work, and allocation.

**What did not help.** Huge pages for the heap moved 5 s of 66 from user to kernel time, and saved nothing.
We also expected the kernel to hold a third of the time, as an earlier sample had said. In our runs it held 8 to 12%.

## Ways to share the cores

| way | verdict |
|---|---|
| The simulator on all cores at idle priority | It would use the time in which other tests sleep. But a collection waits for every thread, those on busy cores too, and the tests would share their caches with it. Not tried. |
| The simulator in shards, as ordinary jobs | The simplest. But a test checks what all its seeds reached, so it cannot be split, and a heavy one that starts late is a tail of minutes. Not tried. |
| One process whose cores grow (chosen) | It balances seed by seed. It has 32 threads from the start, and 32 threads on 12 cores cost 6% more CPU than 12 do (two runs each). |

The first split gave the simulator three eighths of the cores. By the table above, the other jobs would then end last, with most cores idle. The simulator is the better one to end last, since it can use them all.

## The README's command

`go test -short -timeout 30m ./...` took 6 min 34 s on four cores, from a fresh clone with an empty build cache.

`-p 1` cannot meet 10 minutes, since it also compiles and links one package at a time. So packages run side by side again, and the simulator takes the lowest priority, so that it cannot starve them.
`-short` also leaves out the model checker (118 s of CPU) and the simulator's 18 longest tests (280 s). The CI runs those in full.

## Redis or Valkey

Valkey installs itself as `redis-server` too, and the differential test then failed. We had guessed that only the wording of errors differs, and meant to compare with either.
But Valkey 9.1 also discards a transaction that has a nested `MULTI` or a `WATCH`, and checks the options of `GETEX` in another order. 219 replies differed.
So `tool.Redis7` and `tool.Valkey9` each look through the whole `PATH` for their own version. A test skips without its reference, and in the CI it fails.

## What the lanes found

- [The move](layout.md) had broken eleven tests. `goimports` had removed imports from the stock clients' programs, which only the settings pasted in from the manual use. And one test names its own path.
- `protocol` reached `policy` by way of `machine`, for the type `User`. `TestLayersImportOnlyWhatTheyMay` follows indirect imports, and failed until `User` moved.
- `TestAHandoverEndsAlthoughAWatchDoesNot` failed in 93 of 1,500 runs under the race detector, beside load. The drain and the client's refusal fall on one simulated instant, and the test looked before the client's goroutine had run.
  With `synctest.Wait`, which lets no time pass, it failed in none of 1,500.
- `go test -json` turns on `testing.Verbose`, under which `TestNoCommandEscapesTheAccount` also times its costliest commands, only to log them. With `-short` it no longer does.
- A test that uses `knownbug` must not call `t.Parallel` if its body does. And `TestNoCommandEscapesTheAccount` stays serial, since it counts the whole process's allocations.

## Twelve minutes

At a24aee12 a run took 21 to 32 minutes, and the README's command about 20 on two cores. The tests had nearly doubled since the lanes were made.
The aims were 12 minutes on 32 cores from empty caches, which is 23,000 core-seconds, and 6 minutes on two.

The figures are seconds of CPU, from one run each on a 32-core virtual machine at a load of 40 to 150, unless they say otherwise.

### The simulator

We played a twelfth of each test's seeds, and timed each seed on its own thread. All 20,181 came to about 16,000 s.

We had guessed that the sweeps of random faults were the cost, since they have most of the seeds. They are a third, and they are where faults keep turning up: see `pastFailures`. **Only one sweep lost seeds:** one of the costliest, which has no entry there.
The cost was in the trials of timing tests: 51 cases on large clusters took 4,600 s for 20 trials each.

| what is cut | runs | saves, by that sample |
|---|---|---|
| tests of timing on clusters with readers | 20 to 4, which go once round the other voters | 3,300 s |
| the other tests of timing, but for `TestLeaderStops`, `TestLeadersPauseInTurn` and `TestOneLinkCut` | 20 to 5 | 1,600 s |
| `TestGatheredSeeds` | 300 seeds to 100 | 330 s |
| four tests of noisy nodes, which simulate minutes on 15 nodes | 4 to 1 | 600 s |
| tests of links that trickle (`lightTrial`) | 4 to 2 | 250 s |

Every mutant of the simulator still dies with those fewer trials. But a limit that one trial in 50 misses is now less likely to show, and [two such](bugs/flaky-tests.md#caches-that-miss-in-one-trial-of-fifty) were real faults, which 20 trials had missed too.
`.ci/run -all simulator` plays them all.

The profile is flat: 42% is `Flush`, in 25 steps, and 13% is allocation. We ran the variants side by side, on three to five tests.

| change | CPU | verdict |
|---|---|---|
| Huge pages under the heap | 44.6 to 40.7 s, and 48.0 to 43.7 beside the next change | Kept. The earlier trial above had found no gain, and we do not know why. |
| A build guided by the profile | 44.6 to 48.0 s, and 370 s more to compile | Dropped. |
| A ballast of 16 or 400 MiB a core, in place of 128 | 48.3 and 45.0 s | Dropped. |
| The peer table keeps its voters, and a link its best sample | With the huge pages: 70.0 to 63.7 s, and 66.8 to 61.1 | Kept, since nodes do that work too. It was 5% of the profile, but shows no gain beyond the huge pages'. The digests of 76 runs are the same. |

Go runs subtests last, so the longest seeds began last, and the sample kept only 6.6 of its 12 threads busy. The CI now lets all tests begin at once. They take turns at the cores, a seed at a time, so the sweeps end last.

### Everything else

| work | before | change |
|---|---|---|
| `datagram`'s tests | 440 s | A ballast for the collector: 54 to 34 s on three of them. |
| `kv`'s tests | 200 s | Under `-json` one of them timed 300 commands only to log them. It no longer does in the CI. |
| the race detector | every package | Only those that start a goroutine, or use a bubble. It runs what `-short` does, so it no longer sees the tests of real processes, whose nodes it never covered, nor six long tests of the store. |
| mutants | one job of four cores | Two jobs, with 700 and 350 s. Those outside the simulator no longer run their test unbroken first, since another lane does. By hand they still do. |
| compiling | 550 s from an empty cache, and the programs beside it | The programs are built afterwards, from the same cache. `-dwarf=false` and `GOGC=400` gained 5% at best, and were dropped. |

**Cores.** No job is pinned now. Jobs that go by real time are admitted by the cores that they may keep busy: a test of real processes uses about 0.6.
The simulator, its mutants and the linter run on all cores under `SCHED_IDLE`, which gives way at once. That is the first row of [the table above](#ways-to-share-the-cores), which we had feared and not tried.

**Repeats.** A test of real processes ran up to three times, and now runs once, except for the three that `-short` keeps.
Another test with goroutines runs twice: plainly, and under the race detector. For that the `tests` lane skips what the README's command has run in full.
It finds those tests in the source: they are the ones that cannot reach `testing.Short` or `tool.SkipIfShort`. We also thought of running them only under the race detector, but that is where they are slowest, and least like the product.

### The first whole run

At 00ae532b it ran beside other work, at a load of up to 190, with most of the build cache full. So its 28 minutes say nothing, but its CPU time does.

| lane | setup | readme | tests | race | mutants | lint | simulator | all |
|---|---|---|---|---|---|---|---|---|
| seconds of CPU | 616 | 665 | 3,273 | 2,172 | 1,038 | 438 | 11,886 | 20,088 |

Empty caches add about 1,900 s. That came too near to 23,000, so the second and third rows of the cuts above took their present form: that run still had 10 trials, and all 300 seeds.
Under the race detector the store's test of reads now has a fifth of its rounds, and the simulator plays only its sweeps. Those jobs had taken 600 and 230 s.
We expected 11 to 11.5 minutes. At 635237ab it passed in **12 min 26 s**, from an empty build cache, with modules and tools already fetched. Other work had four of the cores for most of that. The simulator was still the tail, with 8,795 s.

### `-short`

One seed of each scenario still cost 930 s, so about 200 more of the simulator's tests, each of a second or more, are left out. So are the seeds that once failed, the tests that start clusters but for three, and about 45 others.
That took the command to 6 min 23 s on two cores, with no network and a full build cache, and 580 s of CPU. `api/server` and `api/edge` slept through half of it.
With those two [on simulated time](bubble.md), and eight more tests left out, it took 4 min 53 s and 514 s of CPU, at fd40dfda.

At 6770d335 it passed in 4 min 43 s and 513 s of CPU, on two cores of a busy machine.

### Lookups by name

At dd46bdd5 a run took 13 min 15 s on an idle machine, and the simulator had 14,200 of its 21,500 s of CPU. We aimed at a quarter less, with the same digests, **and got about an eighth.**

A profile of one seed in 32 put 59% in `Flush`. Across its steps, 14% was finding a peer or a link by its name, which the profile's flat top had hidden.

| change | share of the profile before and after |
|---|---|
| Peers and their surveys' links are found by a mark of four bytes of the name (`peers/names.go`). | 14% and 9% |
| `peek` made a whole state machine for each look, and `recordOf` a record for each voter that was not heard. | 27% of all bytes allocated, and none |
| A clock's quickest exchange is kept, members are searched in place, and three closures or lists are not allocated. | under 1% each |

Together, on 32 quiet cores and ten seeds of each sweep: 1,137, 1,106 and 974 s before, and 1,005, 943 and 912 s after. We did not time the changes apart. The digests of 69 runs are the same. Real nodes do the same lookups.

| what did not help | |
|---|---|
| `GODEBUG=asyncpreemptoff=1` | The profile gave preemption 10%, but that was the crowded machine: 31.6 and 31.3 s. |
| Filling the idle cores | Beside other tests, the simulator leaves 3.7 cores of 32 idle. That is 3.5 without `SCHED_IDLE`, and 2.4 as four processes. A higher `GOGC`, or none, left more idle. |

**What stands in the way.** No function of ours now has over 2.1% of the profile, and allocation has 10%. With the digests fixed, so is the number of flushes, and each builds its report twice and its flags three times.
Twelve minutes need about 900 s of CPU less than this leaves, by arithmetic.

### Twice as much work as cores

At a0f0505d, the packages that use sockets, processes or timers ran in full, and `blackbox` too, on two cores with a spinning process on each. `node` took 547 s and `compat` 768, and both passed.
Three tests failed. One counted the fields of a type, and one waited in real time for an eviction, which it now forces. The third [found a fault](bugs/low-limit-on-open-files.md). Each package ran once.
