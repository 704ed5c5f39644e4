# Import: late writes of an earlier run

## What was wrong
An import reported success with every key right, and then a paused node woke and delivered the writes of an earlier run. In one trial 1,072 of 20,000 keys went
back to older lines. Each run drew new `ONCE` tokens, so those writes were not repeats of anything. The simulator had never run an import.

## Options
| | why not |
|---|---|
| Wait until the earlier run's ticks are too old (R16). | It adds 150 s to every import, and does nothing about a run that is still alive. |
| Derive tokens from an id in the place file and each command's place in the input. | Standard input has no place file. Mending a bad line moves the cuts. |
| Derive tokens from the input itself. | Loading the same file again within 150 s, say after a `FLUSHALL`, would silently do nothing. |
| A fence in an ordinary key. | The user may have no right to that key. It would show in `DBSIZE` and the log, and every command would wait for its responders. |
| **A fence in the state machine.** | Chosen. It costs two commands, 8 bytes for each lane in use, and three writes' time for each run. |

The fence is advanced by compare-and-set. If a run could take it unconditionally, a dead run's late request would stop the live one.

There is one fence for each user unless `--lane` chooses another. Choosing it by a hash of the first line would let most unrelated imports run side by side. But the operator who stops an import
because the file was wrong needs the fence most. The price is that imports which used to run side by side now stop each other, with an error that names the flag.

## Two faults that the fence alone leaves
- **A place goes out of date.** One run saves a place at 80%. Another, from standard input, is stopped at 30%, having set keys back. A third goes on from 80% and reports success.
  So a place names its run's number, and holds only while the fence has it.
- **A run dozes.** It reads the fence while another is loading, advances it after that one has reported success, and is stopped. So a run advances the fence at its end too.

## In the simulator
`bulk.Link` is all that the package touches: commands, the clock, waiting and background work. `TestImportSeeds` runs the real `Import` on a fiber, with tiny batches
and stretches, under the usual faults. Runs are killed, give up, overlap and share a place file or have none, and their messages come up to 15 s late.
The repeating of one command at another node is in the Go client, whose goroutines do not run there. The link does the same, under one token and tick.

| removed | seeds of 200 that end with a wrong key |
|---|---|
| the fence on writes | 10 |
| advancing it first | 24 |
| advancing it last | 2 |
| the check of the place's number | 2 |
| waiting for an earlier command with the same key | 14 |
| waiting for acknowledgements before saving a place | 11 |

The two rare ones have scenarios too, which their mutants use. With everything in, 6,000 seeds pass. The first long run failed 9 of 4,000, and the script was at fault: a run that had ended still
counted as hearing a late answer, so the operator began another run during the audit, or waited for one that it never began. With only that mended, the same nine pass.

## On real processes
| | keys that went back, before | now |
|---|---|---|
| the node freezes; Ctrl-C and run again | 1,072 of 20,000 | 0 |
| the node freezes; the first run gives up after a minute | 269 of 20,000 | 0 |
| one run, whose region is cut off for 185 s (mended by R16) | 3,471 of 50,000 | 0 |

Speed, for 3 million keys into three nodes on loopback; medians of ten alternating runs each, on 32 cores with a load of 40 to 90 from other work:

| | time | range | the nodes' CPU | the import's CPU |
|---|---|---|---|---|
| the first release | 10.5 s | 7.7 to 14.2 s | 50.6 s | 6.5 s |
| with the fence | 10.9 s | 8.8 to 14.5 s | 48.5 s | 6.4 s |

The difference is well within the noise, but a loss of a few percent could hide there. Between regions, the three extra writes should add about a second to a run.
