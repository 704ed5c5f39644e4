package compat

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/devcluster"
)

// resendingClients use Sentinel. The plain ones stay with the node of their region, and come back when it does.
var (
	resendingClients = append([]string{"go-redis-8", "go-redis-lossy"}, stockClients...)
	plainClients     = []string{"go-redis-plain", "go-redis-8-plain"}
)

// withDefaults runs all clients side by side, with their own retries and no names, while a script plays.
// No write may apply twice, and none that was acknowledged may be missing.
func withDefaults(t *testing.T, play func(*stage, *devcluster.Cluster)) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), job{Region: "use", Rate: 165, Recent: 50, Defaults: true})
	s.drivers = startDrivers(t, s.job, append(resendingClients, plainClients...)...)
	s.awaitWrites("the start")
	play(s, cluster)
	s.finish()
}

// awaitWrites waits until each client has made some writes that began after the call, and logs how long that took.
func (s *stage) awaitWrites(after string, spared ...string) {
	s.Helper()
	from := time.Now()
	defer func() {
		for _, d := range s.drivers {
			if succeeded, failed := d.since(from, "write"); s.Failed() {
				s.Logf("%s has made %d writes since %s, and %s", d.Client, len(succeeded), after, describe(failed))
			}
		}
	}()
	for _, d := range s.drivers {
		await(s.T, d.Client+" writes after "+after, func() bool {
			d.mustRun()
			succeeded, _ := d.since(from, "write")
			return len(succeeded) >= 10 || slices.Contains(spared, d.Client)
		})
	}
	s.Logf("all clients wrote within %v of %s", time.Since(from).Round(100*time.Millisecond), after)
}

func (s *stage) awaitStandIn() {
	s.Helper()
	from := time.Now()
	await(s.T, "another node stands in", func() bool { return s.master() != "" && s.master() != "use-1" })
	s.Logf("a stand-in was named after %v", time.Since(from).Round(100*time.Millisecond))
}

func TestNoStopOrHandBackMakesAClientWithDefaultsWriteTwice(t *testing.T) {
	withDefaults(t, func(s *stage, cluster *devcluster.Cluster) {
		from := time.Now()
		check(s, cluster.Terminate("use-1"))
		s.Logf("the stop took %v", time.Since(from).Round(100*time.Millisecond))
		s.awaitWrites("the stop", plainClients...)
		check(s, cluster.Restart("use-1"))
		s.sendHome()
		s.awaitWrites("the hand-back")
	})
}

// The clients can reach every node throughout.
func TestNoPartitionMakesAClientWithDefaultsWriteTwice(t *testing.T) {
	withDefaults(t, func(s *stage, cluster *devcluster.Cluster) {
		check(s, cluster.Cut("use-1"))
		time.Sleep(3100 * time.Millisecond) // It heals just as go-redis 8 times out.
		check(s, cluster.Heal())
		s.awaitWrites("a short cut")

		check(s, cluster.Cut("use-1"))
		s.awaitStandIn()
		s.awaitWrites("the naming", append(plainClients, "rueidis")...)
		check(s, cluster.Heal())
		s.awaitWrites("the healing")
	})
}

func TestNoLostMajorityMakesAClientWithDefaultsWriteTwice(t *testing.T) {
	withDefaults(t, func(s *stage, cluster *devcluster.Cluster) {
		check(s, cluster.Cut("usw-1"))
		check(s, cluster.Cut("euw-1"))
		time.Sleep(7 * time.Second)
		check(s, cluster.Heal())
		s.awaitWrites("the healing")
	})
}
