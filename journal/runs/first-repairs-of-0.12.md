# The first repairs of 0.12: what was tested, and what is left

This covers the fixes to wrong answers, pops, the operator's tools and connections, and the plainest holes in memory and security. Each bug has [its page](../bugs/README.md).
All runs were on one machine of 32 cores, mostly at a load of 40 to 100, so times from them are rough.

## What became weaker

| | |
|---|---|
| A promise of the manual | A restore into shares needs scratch of twice the largest share only if its source had shares too. |
| A promise of the manual | On lopsided links, `perch status` names a clock from 6 ms beyond its bound, where it did from 2 ms. Smaller errors there can still give stale reads. |
| A promise of the manual | An edge does not start with [one seed left](../bugs/edge-with-one-seed-left-does-not-start.md). The promise stays, and the bug is open. |
| Checkers | The undo's seeded judge gained a case after it had failed. The test of an export with a frozen keeper allows 70 s, where it allowed 60. A second reader found the first as strict, and the second looser overall. |
| Speed | Pipelined `LPOP`s at a node fell from 96,000–110,000 a second to 62,000–69,000. 6,000 of them in one pipeline take 0.87 s, where they took 0.4. An undo takes a quarter longer. |

## Testers

Seven testers wrote none of the code that they tested. Three tested 0.11, and four the fixes.

| part | finds | what found nothing |
|---|---|---|
| The core of 0.11 | 1, open: refused writes beside a dead keeper | 10.2 million writes and 13.3 million reads, at up to 61,000 writes a second, through 137 power cuts with shares |
| Clients of 0.11 | 2, mended; one skipped entries of the log | 2.3 million reads and 6 million messages under faults; 16,000 commands beside Valkey |
| Tools of 0.11 | 4; one spoiled every backup. Three are mended, and one in part | 49 chained restores; backups of four earlier releases |
| Fixes to the store and watches | 3, mended | 796,000 commands under 69 faults, with 0.11 mixed in |
| Fixes to pops and pipelines | 5, mended or bounded | 388,000 jobs under faults, none lost or repeated |
| Fixes to the tools | 5, of which one is open | The manual's procedures with TLS and shares, under 65,800 checked writes. Pruning, S3 and `--mirror` from Redis were not tried. |
| Fixes to clocks and old disks | 5; see the known issues for what is open | 534,000 reads beside offset clocks; 36 rounds of pauses and restarts with no false alarm |

**No tester has tried the fixes to the last four testers' finds.** Each has its own test, and its finder's script is quiet. The tests that those last fixes changed have had no second reader either.

## Records and demonstrations

- **A rolling upgrade from 0.11** under faults and then with shares, at 853cac6a or a little later: 710,339 commands, with no lost write, stale read or fork. Three of the judge's checks failed once each.
  A stopping node replied null to a pop too early, which is mended. A job came back with another deadline than 0.11's rule gives. And an edge that the script had restarted closed an idle connection.
- **A record at level 5 with shares,** under 48 faults, with the excuses for clean stops, snapshots and TTLs taken out: it passed. 40 of about 4,770 jobs were lost, 31 to cleared keys, 5 to kills, and 4 whose reply may have been on its way. 134 of 75,736 requests at edges took over 3 s, which was not traced.
- **The demonstrations of these bugs,** at 8cbdfc6c: 60 of 61 were quiet in one run. The other's script passes an empty flag, which is now refused. Their owners ran most of them five times, but not all on the last code.
- **Those of earlier releases' bugs,** at 52b73367: 165 of 167 were quiet. A takeover with two cut links took 0.98 to 1.01 s, which is a known issue. One could not set itself up, as on 0.11.

**The main job is unchanged.** `perch bench` ran three times in turn at 09ef4bda and e061bfea, on an idle machine. The worst region's read p99 was 1.60 to 1.72 ms before, and 1.57 to 1.68 after. The peak of writes was not measured.

## Faults that are known, and have no test that is expected to fail

- Several slow readers or dead edges can fill a small node's store of held pops. That user's pops then get `OOM` for up to 30 minutes. That store is outside the node's budget.
- At level 4, 100,000 pops in doubt take 18 s to come back. At level 5 they take 2.7 s.
- `XREAD BLOCK 0` replies null at a stop, and at an edge when a reload takes its user's rights.
- `BLMOVE` by go-redis's `Do` can move two jobs if its wait reaches the client's time-out.
- An edge puts back a reply whose last byte was not written.
- `TIME` at an edge can run ahead of its reads where there is no clock bound.
- One user's underestimated writes can hold up others for 0.6 s, where the aim is 250 ms.
- `perch recover --keep` hangs if the lost slots changed the members and the reader that showed them still runs.
- With a frozen leader and horizons, one simulated seed in eight [resumes writes after just over 1 s](../bugs/flaky-tests.md#two-more-tests-that-pass-by-their-seed).
- If most voters start with wrong clocks, and can write while the only witness is away, keys with a TTL are still deleted.
- Two stalls, of [forwarded reads](../bugs/dead-replies-block-forwarded-reads.md) and of [`MGET`s](../bugs/burst-of-mgets-leaves-a-keeper-collapsed.md), need a narrow link or an overload.

## Leads

- A node of 256 MiB peaked at 316 in one restart amid writes of 4 MB. A tail's first entry is still sent whole by every member.
- By reading, the undo's map of later names has no bound, and a failed spill of the window keeps its bytes.
- SIGUSR2 once handed the port to an edge that could not serve.
- With round trips of 270 to 300 ms and shares, writes took 0.99 to 1.03 s across a leader's pause, on busy cores.
- Twice, an emptied voter of 256 MiB was not ready 60 s after a recovery, on starved cores and slow disks.
- `--salvage` probably still fails in a dispute. `perch backup list` once showed a false gap.
- Behind an edge, the Go client may take the position of `$` from a node that lags, and its abandoned `XREAD BLOCK 0`s stay at the node.
- `ZREMRANGEBYRANK 0 -1` on an emptied list drops its held job. `rawget(_G, 'KEYS')` is nil, unlike in Valkey.

## Arguments that a second reader has checked

That [an altered input spreads](../bugs/an-altered-input-spreads.md) holds as a trade-off, but the page leaves out the cheap case of two keepers in one region. The [choices about silent witnesses](../silent-witnesses.md) hold for the defaults, and do not answer a setting that an operator could turn on.
Nobody has checked the arguments for a key that returns after full disks hid it, or for the repeated write of go-redis past its own time-out.
