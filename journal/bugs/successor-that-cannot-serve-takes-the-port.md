# SIGUSR2 handed the port to an edge that could not serve

Status: fixed.

Seen once by a tester of the tools. Its record is gone, so this is a way to get the symptom.

**How it showed.** The cluster has users. A new edge starts with a wrong `--cluster` or password, or finds only a node that it must not use. It took the port, and the old edge, which worked, retired.

**Cause.** A successor had only to reach a node. Any node asks for a password before it says which cluster it is of, and that counted.

**Fix.** An edge that has a login of its own takes the port only if that has got it a node to use. The error says why not.

**Test.** `edge.TestANodeThatOnlyAsksForAPasswordDoesNotShowThatAnEdgeCanServe`.

**What is left.** An edge without a login of its own cannot learn more until a client logs in.
