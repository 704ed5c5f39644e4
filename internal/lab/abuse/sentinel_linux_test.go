package abuse

// This file has the offences at the replica and sentinel ports.

func init() {
	offences = append(offences,
		offence{name: "replica-idle", commit: idleAt(replicaPort)},
		offence{name: "sentinel-idle", commit: idleAt(sentinelPort)},
		offence{name: "sentinel-hellos", commit: replayHellosAt(sentinelPort)},
		offence{name: "every-subscriber", commit: subscribeEverywhere, told: "max number of clients", restarts: "n2"},
		offence{name: "sentinel-flood", commit: floodWithQuestions},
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
