# A reused ONCE token crashed a majority

Status: fixed.

Found by a test of the node's limits by someone who did not write them.

**How it showed.** A RESP2 client ran a script under a token, whose reply was an array of a pair and a null. It then sent `ZPOPMIN` under the same token. Its node panicked, the edge sent the command to the next node, and that panicked too.

**The cause.** A repeat gets the first reply, whatever its command. `Shape.Append` flattens the pairs of `ZPOPMIN` for RESP2. It looked at the first element, and took all others for pairs too.

**The fix.** `Shape.Append` accepts any reply. It flattens one only if every element is a pair, and otherwise passes it on as it is. Edges and the Go client get their replies through this function. Nothing in the log changes, so this holds at feature level 0 too.

**The test.** `server.TestAReusedTokenGetsAWholeReply` panicked before. `compat.TestNoCommandCausesAPanicOrAMalformedReply` searches for more of the kind: random commands and transactions under reused tokens, in both protocols, at a voter, an edge, and a reader that stops, catches up and starts empty. One run with `-search 20m` had 1.5 million commands answered, and found nothing.

**The cost.** None.

**Not chosen.** A hash of the command, kept with each token, would tell a repeat from a reuse. It would cost memory for every token and need a new level, and the manual promises the first reply whatever command follows the token.
