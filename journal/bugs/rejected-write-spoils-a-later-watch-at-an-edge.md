# A rejected write made an edge connection's next watched EXEC reply null

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A pipeline ended in a write that got `NOPERM`. A later watched transaction replied null, although nothing had changed.

**Cause.** A node takes no more writes on a line after such an error. The edge learned that at the `EXEC`, and lost the watch by moving.

**Fix.** A `WATCH` gets a new line if a write or a step has had an error on the old one.

**Test.** `relay.TestARejectedWriteSpoilsNoLaterWatch` fails without the fix.

**Cost.** One more dial. A transaction still replies null if it is in the same pipeline as the rejected write, or its `WATCH` came first.
