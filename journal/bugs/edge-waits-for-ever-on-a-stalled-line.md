# The edge kept no deadline on a line that had stalled

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** One connection from the edge to a healthy node stopped passing data. Its pipeline had no reply after 45 s.

**Cause.** The edge left deadlines to a node that seemed well, and judged that over another connection.

**Fix.** `relay/deadline.go` has the one rule now: a command is answered within 2.75 s of its arrival, whatever it waits for. A line that owes replies and is quiet for 600 ms gets a tagged `PING`, which a node answers out of turn. If that brings nothing in 700 ms, the commands move to a new line. That covers blocked reads too. A long pipeline is not moved, since its node may be slowing it. It gets errors, and then its line is closed.

**Test.** `sim.TestAnEdgeLeavesALineThatHasStalled` fails without the guard. `relay.TestNoConnectionStaysWedged` draws stalls among transactions, refusals and blocked reads.

**Cost.** A blocked `XREAD` costs its node one `PING` every 750 ms.
