package compat

import (
	"flag"
	"testing"
	"time"
)

// -moves measures what each change of master costs clients with their default settings. It is off because it judges
// nothing, and takes 20 s a round. journal/closing-a-connection.md has its figures.
var moves = flag.Int("moves", 0, "measure so many stops and hand-backs, and then a cut and a crash")

func TestMeasureMoves(t *testing.T) {
	if *moves == 0 {
		t.Skip("give -moves")
	}
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	j := job{Region: "use", Rate: 220, Recent: 50, Defaults: true}
	s := newStage(t, cluster, cluster.Config(), j)
	s.drivers = startDrivers(t, s.job, append(resendingClients, plainClients...)...)
	s.awaitWrites("the start")
	measure := func(what string, fault func()) {
		from := time.Now()
		fault()
		took := time.Since(from)
		time.Sleep(5 * time.Second)
		for _, d := range s.drivers {
			succeeded, failed := d.since(from.Add(-2*time.Second), "write")
			t.Logf("%s took %.1f s; %s: %d writes, %d failed, %d twice, longest gap %.1f s", what, took.Seconds(), d.Client,
				len(succeeded), len(failed), s.audit(d, from.Add(-2*time.Second)), longestGap(succeeded, request.ended).Seconds())
		}
		time.Sleep(2 * time.Second)
	}
	suffer := func(fault func(string) error) func() {
		return func() {
			check(t, fault("use-1"))
			s.awaitStandIn()
		}
	}
	for range *moves {
		measure("stop", suffer(cluster.Terminate))
		check(t, cluster.Restart("use-1"))
		measure("hand-back", s.sendHome)
	}
	measure("cut", suffer(cluster.Cut))
	check(t, cluster.Heal())
	s.sendHome()
	time.Sleep(5 * time.Second)
	measure("crash", suffer(cluster.Kill))
}
