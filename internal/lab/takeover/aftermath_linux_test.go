package takeover

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
)

var (
	rounds = flag.Int("rounds", len(faults), "how many leaders are paused, each after some other fault")
	// Every write is remembered until its cluster is checked: 400 MB for ten rounds at 25,000 a second.
	roundsPerCluster = flag.Int("rounds-per-cluster", 10, "after how many rounds all writes are checked, and a new cluster starts")
	faultSeed        = flag.Uint64("fault-seed", 1, "chooses the nodes that the faults strike, and how hard")
)

const faultLasts = 3 * time.Second

// The rounds go through both lists in turn, so that 15 of them play every pair.
var (
	// A fault returns once it is lifted, and says what it was.
	faults = []func(*stage) string{(*stage).lose, (*stage).cut, (*stage).blockUDP, (*stage).restart, (*stage).pause}
	// From the end of a fault to the leader's pause.
	respites = []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second}
)

// What a fault leaves behind, such as a slowed pacer or longer patience, must not slow the next takeover.
// A fault has ended when it is lifted and every node has had a new write acknowledged.
func TestPausesAfterOtherFaults(t *testing.T) {
	inNamespace(t, func(binary string) {
		*passesUDP = true
		g, err := geo.Load(*geography)
		check(t, err)
		startRouter(t, g)
		random := rand.New(rand.NewPCG(*faultSeed, 0))
		var costs []time.Duration
		for first := 0; first < *rounds; first += *roundsPerCluster {
			t.Run(fmt.Sprint("from pause ", first+1), func(t *testing.T) {
				nodes := startCluster(t, binary, g)
				writers, stop := startLoad(t, nodes)
				defer stop()
				s := &stage{t, nodes, writers, random}
				time.Sleep(calm)
				for round := first; round < min(first+*roundsPerCluster, *rounds); round++ {
					costs = append(costs, s.play(round))
				}
				stop()
				for _, n := range nodes {
					for _, w := range writers {
						n.mustHave(t, w.writes())
					}
				}
			})
		}
		if slices.Sort(costs); len(costs) > 0 {
			quick, _ := slices.BinarySearch(costs, time.Second)
			t.Logf("%d pauses: median %v, worst %v, and %d of 1 s or more", len(costs), costs[len(costs)/2], slices.Max(costs), len(costs)-quick)
			if *idle && quick < len(costs) {
				t.Fail()
			}
		}
	})
}

// A stage is a cluster under load.
type stage struct {
	t       *testing.T
	nodes   []*node
	writers []*writer
	random  *rand.Rand
}

// play causes one fault, then pauses the leader, and returns what the pause cost.
func (s *stage) play(round int) time.Duration {
	s.awaitWrites()
	time.Sleep(calm / 2)
	logLatency(s.t, s.writers, time.Second)
	fault := faults[round%len(faults)](s)
	recovery := s.awaitWrites()
	respite := respites[round%len(respites)]
	time.Sleep(respite)
	cost := pauseLeader(s.t, s.nodes, s.writers)
	s.t.Logf("pause %d cost %d ms. Before it: %s, %d ms until all nodes wrote, and %v of calm",
		round+1, cost.Milliseconds(), fault, recovery.Milliseconds(), respite)
	return cost
}

// awaitWrites returns how long it took until every node had a new write acknowledged.
func (s *stage) awaitWrites() time.Duration {
	since := time.Now()
	for _, w := range s.writers {
		await(s.t, "a write at "+w.name, func() bool {
			writes := w.writes()
			return len(writes) > 0 && writes[len(writes)-1].sentAt.After(since)
		})
	}
	return time.Since(since)
}

// victim chooses any node, which may be the leader.
func (s *stage) victim() int { return s.random.IntN(len(s.nodes)) }

// someLinks chooses either all links or those of one node.
func (s *stage) someLinks() (name string, has func(from, to int) bool) {
	if s.random.IntN(2) == 0 {
		return "all links", func(int, int) bool { return true }
	}
	v := s.victim()
	return "the links of " + s.nodes[v].name, func(from, to int) bool { return from == v || to == v }
}

func dropForAWhile(drops filter) {
	networkFault.Store(&drops)
	time.Sleep(faultLasts)
	networkFault.Store(nil)
}

func (s *stage) lose() string {
	percent := []int{1, 5, 20, 40}[s.random.IntN(4)]
	links, has := s.someLinks()
	dropForAWhile(func(from, to int, _ bool) bool { return has(from, to) && rand.N(100) < percent })
	return fmt.Sprintf("%d%% loss on %s", percent, links)
}

func (s *stage) cut() string {
	links, has := s.someLinks()
	dropForAWhile(func(from, to int, _ bool) bool { return has(from, to) })
	return "a cut of " + links
}

func (s *stage) blockUDP() string {
	links, has := s.someLinks()
	dropForAWhile(func(from, to int, isUDP bool) bool { return isUDP && has(from, to) })
	return "UDP blocked on " + links
}

func (s *stage) restart() string {
	n := s.nodes[s.victim()]
	n.kill()
	time.Sleep(faultLasts)
	n.launch(s.t)
	return "a kill and restart of " + n.name
}

func (s *stage) pause() string {
	n := s.nodes[s.victim()]
	check(s.t, n.process.Signal(syscall.SIGSTOP))
	time.Sleep(faultLasts)
	check(s.t, n.process.Signal(syscall.SIGCONT))
	return "a pause of " + n.name
}
