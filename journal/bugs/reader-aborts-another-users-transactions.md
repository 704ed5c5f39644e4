# A user who could only read aborted another user's transactions

Status: fixed, at feature level 5.

Found by a tester of the guards between users, on real processes.

**How it showed.** A reader stated an address that gave it another user's label, watched a key and hung up. All 40 of the other user's first transactions got `EXECABORT`. A writer could also use up that user's strays and merge its lost watches, so that a transaction ran unwatched.

**Cause.** A label is a weak hash, and nothing compared owners.

**Fix.** From level 5 an heir's command names its owner. Watches are filed by label and owner, and are judged, merged and counted that way. The label itself is unchanged, so a watch from before `perch upgrade` still guards its heirs.

**At level 4** results cannot change. A node refuses a `WATCH` or a first `EXEC` whose stated IPv6 address gives a label that the log holds for another user. That keeps a forger from weakening a watch, but for a race. A forger who comes first can still have the other user's first transactions refused, or its `WATCH`es if that user is at an IPv6 address behind an edge.

**Attempts that failed,** on paper, for that remainder.

| attempt | why not |
|---|---|
| A strong hash | Old and new nodes would give one client two labels, and its transaction would run unwatched. |
| Refusing addresses that look made up | A forger has 128 bits for a hash of 63, and can make one that looks real. |
| Taking `CLIENT FOR` only from edges | An edge logs in as its client's user, and has no proof of its own. |
| The victim's node releases the forger's watches | That is an uncharged command for each, and the forger just watches again. |

**Tests.** `kv.TestAUserWithAnothersLabelTouchesNoneOfItsWatches`, and `server.TestAForgedLabelConcernsNoOtherUser`, which has a real pair of colliding addresses.

**Cost.** Ten more bytes in each `WATCH` and first `EXEC`.
