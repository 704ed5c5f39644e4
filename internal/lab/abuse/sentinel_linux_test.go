package abuse

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// This file has the offences at the replica and sentinel ports.

func init() {
	offences = append(offences,
		offence{name: "replica-idle", commit: idleAt(replicaPort)},
		offence{name: "sentinel-idle", commit: idleAt(sentinelPort)},
		offence{name: "sentinel-hellos", commit: replayHellosAt(sentinelPort)},
		offence{name: "every-subscriber", commit: subscribeEverywhere, told: "max number of clients", restarts: "n2"},
		offence{name: "sentinel-flood", commit: floodWithQuestions},
		offence{name: "subscription-churn", commit: churnSubscriptions},
		offence{name: "sentinel-echoes", commit: leaveEchoesUnread},
		offence{name: "replica-writes", commit: writeAtReplicaPort, told: "READONLY"},
	)
}

func (o *offender) atSentinel(count int, deed func(*session)) {
	o.crowd(count, func() {
		o.overTLS(o.cluster.nodes[0], sentinelPort, func(s *session) {
			if s.call("AUTH", "offender", password) == success {
				deed(s)
			}
		})
	})
}

// subscribeEverywhere has each event sent many times on each connection.
func subscribeEverywhere(o *offender) {
	subscribe := []string{"PSUBSCRIBE"}
	for pattern := "*"; len(pattern) <= 32; pattern += "*" {
		subscribe = append(subscribe, pattern)
	}
	o.atSentinel(manyConnections/2, func(s *session) {
		s.send(command(subscribe...))
		awaitEnd(s)
	})
}

func floodWithQuestions(o *offender) {
	var questions []byte
	for range 1000 {
		questions = append(questions, command("SENTINEL", "MASTERS")...)
	}
	o.atSentinel(300, func(s *session) {
		o.running.Go(func() { awaitEnd(s) })
		for s.send(questions) {
		}
	})
}

// churnSubscriptions has the node match patterns that backtrack.
func churnSubscriptions(o *offender) {
	subscribe := []string{"PSUBSCRIBE"}
	for i := range 32 {
		subscribe = append(subscribe, fmt.Sprint(strings.Repeat("*?", 30), i))
	}
	churn := bytes.Repeat(slices.Concat(command(subscribe...), command("PUNSUBSCRIBE")), 20)
	o.atSentinel(300, func(s *session) {
		o.running.Go(func() { awaitEnd(s) })
		for s.send(churn) {
		}
	})
}

// leaveEchoesUnread ends subscriptions that it never had. The reply repeats their long names.
func leaveEchoesUnread(o *offender) {
	names := slices.Repeat([]string{noise(100_000)}, 32)
	unsubscribe := command(append([]string{"UNSUBSCRIBE"}, names...)...)
	o.atSentinel(600, func(s *session) {
		for s.send(unsubscribe) {
		}
	})
}

func writeAtReplicaPort(o *offender) {
	const count = 500
	writes := bytes.Repeat(command("SET", "offender:x", "1"), count)
	o.crowd(300, func() {
		o.overTLS(o.cluster.nodes[0], replicaPort, func(s *session) {
			s.call("AUTH", "offender", password)
			for s.pipeline(writes, count) {
			}
		})
	})
}
