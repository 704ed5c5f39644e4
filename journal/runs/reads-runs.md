# Reads for stock clients: the runs

The decisions are in [stop-times.md](../stop-times.md). Figures are p99 in the worst region, in ms, and every answer was checked. None was wrong.

## Beside the first release
Three runs of each version in turn, b12bfda and ea781ba, with one generator, on an otherwise idle 32-core AMD EPYC virtual machine. Four cases ran side by side, on eight cores each. Each has
five real processes, 200,000 keys, and 20,000 reads and 2,000 writes a second for 20 s. Ranges cover the three runs. "Fails" means that over 1% of reads timed out.

    go run ./internal/lab/cases -perch NEW -cases internal/lab/cases/reads.txt -parallel 4 -repeats 3 OLD NEW

| case | read, before | read | contended | read-back | `PING` | write, before | write |
|---|---|---|---|---|---|---|---|
| **`kestrel`, clocks within 1 ms** | | | | | | | |
| `steady`, `in-order` | 112-116 | 1.1-1.3 | 1.4-2.8 | 1.8-2.0 | 1.0-1.3 | 281-282 | 299-300 |
| `steady`, `pool` | 21-23 | 1.4-1.7 | 2.0-3.8 | 1.9-2.1 | 1.6-1.9 | 282-284 | 299-300 |
| `steady`, `tagged` | 20-22 | 1.3-1.5 | 1.5-2.7 | 1.8-3.5 | 1.3-1.5 | 282-283 | 299-300 |
| `steady`, `shared` | 310-314 | 312-314 | 311-323 | 310-318 | 1.7-2.3 | 284-286 | 283-285 |
| `hot`, `in-order` | 2,789-3,332 | 1.7-2.4 | 2.0-2.5 | 1.6-4.3 | 1.0-2.0 | 298-300 | 299-300 |
| `hot`, `pool`: **all six runs void** | 5.6-17 | 2.3-6.9 | 2.6-7.1 | 2.0-5.3 | 2.5-6.4 | 300-302 | 299-301 |
| **`kestrel`, clocks 50 ms apart, `in-order`** | | | | | | | |
| `steady`, `sae` ahead | 113-114 | 39 | 56-58 | 45-46 | 1.1-1.7 | 284-286 | 307-308 |
| `steady`, `apn` ahead | 111-131 | 39-40 | 49-59 | 46 | 0.9-1.0 | 281-283 | 307 |
| `hot`, `sae` ahead | fails | 51-52 | 52 | 53-54 | 1.9-2.1 | 319 | **322-324** |
| `hot`, `apn` ahead | fails | 51 | 51-52 | 51-52 | 1.1-1.3 | 318-319 | 320-**321** |
| `hot` in two ranges | fails | 51 | 51 | 51-52 | 1.5-2.5 | 298-299 | 308-314 |
| **clocks within 1 ms, `in-order`** | | | | | | | |
| `wide`, `steady` (floor 320) | 185-278 | 28-29 | 28-30 | 32-33 | 0.9-1.0 | 336-338 | **357** |
| `wide`, `hot` | fails | **32** | 32-33 | 32-33 | 1.0 | 385-386 | **357** |
| `far`, `steady` (floor 450) | 357-423 | 1.0-1.4 | 1.6-2.9 | 3.4-3.7 | 0.9-1.4 | 471-472 | 472 |
| `far`, `hot` | fails | 2.3-3.0 | 2.7-3.5 | 3.8-4.4 | 1.1-2.1 | 471-472 | 472-473 |
| `regional`, with mixed pipelines | 587-1,093 | **1,447-1,532** | 1,684-1,696 | 1,408-1,562 | 0.9-1.0 | 281 | 297-298 |
| the same, writes that one region reads | | | | | | 204 | 202-203 |

The leader never moved during a measured period. The machine's CPU time was the same for both versions, within the runs' range. The pool's generator was 1 to 5 ms late on `hot` with its two cores, which voids those runs.
One of b12bfda's `steady` runs with a pool was void too. Three more such runs of the new code on noisier machines were void as well; one on an 8-core virtual machine was not, with a read p99 of 1.6 beside a `PING` of 1.4, and writes at 298.

Two things changed after these runs (72d9603), and were measured on noisier 8-core virtual machines, three runs each, not in turn:

| case | read | write | |
|---|---|---|---|
| `steady`, `sae` or `apn` 50 ms ahead | 33-36 | 302-303 | Quiet ranges no longer bear any of the skew. Four of the six runs were void, by up to 0.5 ms. |
| `regional` | 644-741 | 298-301 | The planner now sees a queued read when it arrives. One run was void. |

`regional`'s read p99 is that of the second after its readers move. They are forwarded meanwhile, one at a time on each connection. The aim of `PING` plus 1 ms is far off there.

## At full size
Commit 6fe521b, on 15 virtual machines of 8 cores in five sites, with a generator on a further machine in each. 200 million keys, 2 million reads and 25,000 writes a second, `clock_source = "daemon"`.
A one-core machine at no distance served the time, and chronyd bounded most nodes within 0.7 to 1.1 ms. Loading took 8 minutes. **The hosts were busy**: most servers lost 2 to 6% of their time, and one 29%.
No request failed. As `use` / `usw` / `euw` / `sae` / `apn`:

| | reads | `PING`, on a connection of its own | writes |
|---|---|---|---|
| `steady`, `in-order`, 60 s, just after loading | 11.9 / 11.1 / 8.4 / 11.8 / 8.4 | 12.0 / 10.4 / 8.4 / 11.4 / 8.1 | 240 / 272 / 301 / 330 / **345** |
| the same, 90 s | 8.2 / 8.5 / 13.8 / 19.8 / 10.6 | 8.0 / 8.4 / 13.7 / 19.1 / 10.6 | 229 / 263 / 281 / 302 / **308** |
| `hot`, `in-order`, 40 s | 14.2 / 13.3 / **48.9** / 18.1 / 14.6 | 9.5 / 8.6 / 21.1 / 6.4 / 7.8 | 230 / 264 / 309 / 296 / 308 |
| `steady`, `tagged`, 40 s | 13.7 / 11.9 / 39.1 / 16.5 / 9.5 | 13.7 / 12.7 / 39.7 / 16.3 / 9.2 | 239 / 302 / 350 / 348 / **360** |

Each run is void in two or three regions, whose generators were 1 to 4 ms late. On `steady`, a client that shares its connections now reads within 0.7 ms of `PING`, where b12bfda had 118 to 136 ms. On `hot` it is 5 to 28 ms
over `PING`. Writes miss their 300 ms: in `apn` the median alone is 296, so there is no room for a busy host. Three nodes lost their lease once or twice in the whole sitting, loading included.
