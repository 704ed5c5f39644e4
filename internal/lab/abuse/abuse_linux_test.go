package abuse

import (
	"flag"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
)

var (
	// -abuse attacks real nodes, and found most of the faults in journal/strangers.md. It gains no speed, and is off
	// because it would starve other tests. Pass it, with nothing else running, after a change to admission or to the
	// limits on clients.
	duration   = flag.Duration("abuse", 0, "how long each offence lasts; without it, the test is skipped")
	binaryPath = flag.String("binary", "", "the perch executable to test; by default, one built from this tree")
	memoryMiB  = flag.Int("memory", 512, "each node's --memory, in MiB")
	nodeCores  = flag.Int("cores", 2, "each node's GOMAXPROCS")
	// Output only: pass it to look into a failure. Nothing was measured, and no journal entry covers it.
	showLogs = flag.Bool("logs", false, "print the nodes' logs")
)

const (
	// minSuccess is the share of each kind of the victim's requests that must succeed.
	minSuccess = 0.99

	// releaseTime is how long nodes have to free what the offender held.
	releaseTime = 10 * time.Second

	// aftermath is how long the victim goes on once the offender has gone.
	aftermath = 3 * time.Second
)

// An offence is one row of the table. Each gets a new cluster of three nodes, with TLS
// and users. A victim uses all three throughout, and the row passes if
//
//   - no node exits, passes its --memory or loses its lease,
//   - 99% of each kind of the victim's requests succeed,
//   - the offender is told what the row says, and
//   - the nodes free the offender's connections and buffers when it goes.
type offence struct {
	name string

	// prepare, if set, runs before the victim starts.
	prepare func(*offender)

	// commit does the harm. It may return early, and must return once its connections fail.
	commit func(*offender)

	// told is a regular expression that one of the offender's errors must match. It is
	// empty for an offender who may be merely slowed, or hung up on.
	told string

	// restarts, if set, names a node that is killed and started again during the offence.
	restarts string

	// writesAll lets the offender write every key. It can always read every key.
	writesAll bool
}

var offences = []offence{
	{name: "control", commit: func(*offender) {}},
	{name: "control-restart", commit: func(*offender) {}, restarts: "n2"},

	{name: "poison-transactions", prepare: storeLargeSet, commit: poisonTransactions, told: tooMuchInFlight},
	{name: "flushall-pipeline", commit: pipelineFlushes, writesAll: true, told: tooMuchInFlight},
	{name: "mass-expiry", prepare: storeLargeValuesThatExpireTogether, commit: func(*offender) {}},
	{name: "mass-delete", prepare: storeLargeValues, commit: deleteLargeValues},
	{name: "token-bomb", prepare: storeBlob, commit: keepLargeRepliesUnderTokens},
	{name: "watch-bomb", commit: watchWithoutEnd},
	{name: "token-flood", commit: fillMemoryWithTokens, told: "OOM"},
	{name: "colliding-tokens", commit: sendCollidingTokens},
	{name: "write-flood", commit: floodWithWrites, told: "TRYAGAIN"},
	{name: "futile-writes", commit: floodWithLargeWrites("SETNX")},
	{name: "large-writes", commit: floodWithLargeWrites("SET")},

	{name: "admin-idle", commit: idleAt(adminPort)},
	{name: "admin-headers", commit: sendEndlessHeaders},
	{name: "admin-bodies", commit: withholdBodies},
	{name: "admin-keep-alive", commit: keepAliveAfterHealthCheck},
	{name: "peer-idle", commit: idleAtPeerPorts, restarts: "n2"},
	{name: "peer-handshakes", commit: stallHandshakesAt(peerPort)},
	{name: "client-idle", commit: idleAt(clientPort)},
	{name: "client-handshakes", commit: stallHandshakesAt(clientPort)},
	{name: "handshake-flood", commit: repeatHandshakes},
	{name: "client-hellos", commit: replayHellosAt(clientPort)},
	{name: "admin-hellos", commit: replayHellosAt(adminPort)},
	{name: "peer-hellos", commit: replayHellosAt(peerPort)},
	{name: "commands-without-login", commit: floodWithoutLogin},
	{name: "password-guesses", prepare: logInOnce, commit: guessPasswords, told: "WRONGPASS"},
	{name: "guesses-at-first-login", commit: guessPasswordsFromElsewhere, restarts: "n0"},

	{name: "hang-up-behind-xread", commit: hangUpBehindBlockedReads},
	{name: "hang-up-behind-watches", commit: hangUpBehindWatches},
	{name: "hang-up-behind-writes", commit: hangUpBehind("SET", "offender:x", "1")},
	{name: "hang-up-behind-fences", commit: hangUpBehind("FENCE", "0", "1")},
	{name: "every-connection", commit: openEveryConnection, told: "max number of clients"},
	{name: "unread-replies", prepare: storeBlob, commit: leaveRepliesUnread},
	{name: "half-sent-commands", commit: sendHalfOfLargeCommands},
	{name: "open-transactions", commit: queueWithoutExec, told: "TRYAGAIN"},
	{name: "blocked-reads", commit: blockManyReads, told: "NOLEASE"},
	{name: "costly-reads", prepare: storeLargeSet, commit: repeatCostlyReads},
	{name: "costly-patterns", prepare: storeLongMembers, commit: repeatCostlyPatterns},
	{name: "small-costly-reads", prepare: storeSmallSets, commit: repeatSmallCostlyReads},
	{name: "held-costly-reads", prepare: storeLargeSet, commit: holdCostlyReads},
	{name: "read-flood", commit: floodWithReads},
	{name: "node-commands", commit: repeatNodeCommands},
	{name: "many-arguments", commit: sendManyArguments(100, longestRead)},
	{name: "many-inline-arguments", commit: sendManyArguments(1400, crowdedInput)},
	{name: "idle-watches", commit: watchAndWait, told: "watches take over"},
	{name: "metrics-flood", commit: floodWithScrapes},
	{name: "cheap-admin-requests", commit: floodWithCheapRequests},
	{name: "keyspace-scans", prepare: storeManyKeys, commit: repeatScans},
}

func TestAbuse(t *testing.T) {
	if *duration == 0 {
		t.Skip("it runs only with a flag such as -abuse 20s")
	}
	binary := perchBinary()
	for _, row := range offences {
		t.Run(row.name, func(t *testing.T) { row.run(t, startCluster(t, binary, row.writesAll)) })
	}
}

func perchBinary() string {
	if *binaryPath != "" {
		return *binaryPath
	}
	return harness.Perch()
}

func (row offence) run(t *testing.T, c *cluster) {
	if row.prepare != nil {
		newOffender(t.Context(), c).act(row.prepare)
	}
	c.markBaseline()
	v := startVictim(c)

	awaitOffender := row.start(c)
	for _, n := range c.nodes {
		if n.name == row.restarts {
			c.restart(n)
		}
	}
	replies := awaitOffender()
	time.Sleep(aftermath)
	v.stop()

	t.Logf("victim: %s", v.summary())
	t.Logf("offender: %s", replies)
	v.check(t)
	if row.told != "" && !replies.has(row.told) {
		t.Errorf("the offender was never told %q", row.told)
	}
	c.checkFreed()
	c.checkNodes()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
