# A shorter manual

## The problem
Before 0.11, the README and `docs/` had grown to 37,563 words by `wc -w`, against a limit of 28,400. Each fix had added its own threshold or exception, in as few words as possible, so a newcomer had to decode them.
Half of the README was a list of bugs, and half of the page on clients was settings for Sentinel.

## Options
| | |
|---|---|
| Shorten the sentences | Not tried again, since that is what made the riddles. |
| Drop whole topics | Not tried. Every page answers some user's question. |
| **Keep what a user can act on, once** | Taken. A threshold that changes nobody's decision went to [the details](README.md#beside-the-decisions), if it was not there already. |

| page | before | after |
|---|---|---|
| protocol | 4,992 | 2,400 |
| guarantees | 3,462 | 2,113 |
| clients, with Sentinel | 3,814 | 2,881 |
| commands | 3,170 | 2,326 |
| architecture | 1,128 | 372 |
| all but performance and benchmarking | 34,928 | about 25,800 |

## What it costs
- Of the 9,100 words that went, about 5,400 moved to the details, to [scheduled backups](scheduled-backups.md#thresholds) and to [the map of the code](../internal/README.md). The largest part is the full text of R32 to R39.
  So the manual states those rules only in outline, and whoever changes one must read [the details](details/protocol.md).
- The manual describes only the newest feature level. What differs before `perch upgrade` is in the changelog and the details.
- The details were not rewritten. They repeat the manual in places, and some of their older paragraphs are out of date.
- The cut dropped some limits with their thresholds, so a few sentences promised too much. [A second reading](runs/second-reading-of-0.11.md) brought those back.
- Sentinel's tested blocks of code are about 1,500 words, and could not shrink.
