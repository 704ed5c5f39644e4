# One client of an edge changed the login that others share

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A client sent `ONCE s SEQ 1 FLOOR 1 AUTH root PASSWORD`. The other clients of its login then had root's rights. With `HELLO 3` they got replies in another protocol.

**Cause.** The edge took `SEQ` for an unknown command under `ONCE s`, and added `TICK n`. That completed a session's prefix, so the node ran the `AUTH`, on a shared connection.

**Fix.** Nodes and edges read prefixes with the same two functions, `kv.CutTag` and `kv.CutPrefixes`. Three guards stand behind each other:

- `SEQ` without `TICK` is an error, so adding a tick never moves the start of the command.
- A node refuses `AUTH`, `HELLO`, `RESET`, `QUIT` and `CLIENT` under both `TAGGED` and `ONCE`. That is the form in which an edge sends any command that it does not know.
- The Go client, which owns the shared connections, sends no `AUTH`, `HELLO`, `RESET` or `QUIT` for a caller.

**Test.** `compat.TestNoClientOfAnEdgeChangesAnothersConnection` and `TestAnEdgeReadsPrefixesAsANodeDoes` are seeded searches of prefixes and commands. `server.TestATaggedCommandUnderOnceChangesNoConnection` and `client.TestNoCommandChangesASharedConnection` hold the other two guards. All four fail without the fix.

**Cost.** A Go program that sent `AUTH` or `HELLO` through `Do` gets an error. It changed only one of the client's connections.
