# Edges guessed a rotated password for a minute, and raised an alert

Status: fixed.

Found by a tester of operations, on real processes.

**How it showed.** After the manual's three steps, three edges made 375 wrong logins at each node, and `PerchFailedLogins` fired.

**Cause.** An edge revoked the login, but kept its Go client for the usual minute. That dialled again every 200 ms.

**Fix.** A revoked login's client is closed as soon as nothing uses it. Any Go client rests for a second after `WRONGPASS`, so a password that is given back works up to a second later.
The edge's own login is now tried whenever the edge has no client, and not only after its start. The rests between refused tries double from 10 s to 5 minutes.

**Test.** `cluster.TestAnEdgeStopsUsingALoginThatTheNodesRefuse`.
