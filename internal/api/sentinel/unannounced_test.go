package sentinel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// A host is usw-1, the master of usw in a cluster of five voters, with its server and on simulated time.
type host struct {
	handoverStage
	state *replica.Status
}

func newHost(t *testing.T) host {
	h := host{newHandoverStage(t), &replica.Status{Node: "usw-1", Started: true}}
	h.self = config.Node{Region: "usw", Client: "usw-1:6401"}
	h.directory.Store(nil)
	h.status = func() *replica.Status { return h.state }
	for _, c := range parseCluster(t, "usw-1, euw-1 euw, euw-2, use-1 use, use-2") {
		c.Client = "" // No probe leaves the process.
		h.state.Members = append(h.state.Members, wire.Member{Node: c.node, Region: c.Region, Voter: true})
		h.state.Peers = append(h.state.Peers, replica.PeerStatus{Node: c.node, Listing: c.Listing})
	}
	h.noteUse()
	h.pass(5*time.Second, true)
	return h
}

func (h host) pass(length time.Duration, leased bool) {
	h.state.Ready = leased
	for range length / lookInterval {
		time.Sleep(lookInterval)
		h.look(time.Now())
	}
}

// deafen makes the listeners report that they do not hear the speakers, who must be sorted.
func (h host) deafen(listeners []wire.NodeID, speakers ...wire.NodeID) {
	for i := range h.state.Peers {
		if p := &h.state.Peers[i]; slices.Contains(listeners, p.Node) {
			p.Report.Silent = speakers
		}
	}
}

// expect sends a write on a new connection.
func (h host) expect(when, greeting, want string) {
	h.t.Helper()
	before := h.backend.writes.Load()
	near, lines := h.dial(server.ClientPort, greeting)
	for len(lines) > 0 {
		<-lines
	}
	_, _ = fmt.Fprint(near, "INCR n\r\n")
	line := <-lines
	if started := h.backend.writes.Load() > before; !strings.HasPrefix(line, want) || started != (want == runs) {
		h.t.Errorf("%s: the write got %q, want %q", when, line, want)
	}
	_ = near.Close()
}

const (
	runs    = ":1"
	refused = "-TRYAGAIN"
)

func goRedisOf(region string) string {
	return goRedisGreeting + "CLIENT SETNAME region=" + region + "\r\n"
}

// The others replace the master after masterPatience, and its clients then resend the writes that have no reply.
func TestAMuteMasterStartsNoWriteThatOutlastsItsPeersPatience(t *testing.T) {
	const (
		toBeReported = 400 * time.Millisecond
		toBeAnswered = 3200 * time.Millisecond
	)
	others := []wire.NodeID{"euw-1", "euw-2", "use-1", "use-2"}
	for name, c := range map[string]struct {
		cut  func(host)
		want string
	}{
		"nobody hears it":        {func(h host) { h.deafen(others, "usw-1") }, refused},
		"its hearer is mute too": {func(h host) { h.deafen(others[1:], "euw-1", "usw-1") }, refused},
		"one peer passes it on":  {func(h host) { h.deafen(others[1:], "usw-1") }, runs},
		"it only has no lease":   {func(host) {}, runs},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			c.cut(h)
			h.pass(500*time.Millisecond, false)
			h.expect(name+", briefly", goRedisOf("usw"), runs)
			h.pass(masterPatience-toBeReported-toBeAnswered-500*time.Millisecond, false)
			h.expect(name, goRedisOf("usw"), c.want)
			h.expect(name+", with no name", "PING\r\n", c.want)
			h.deafen(others)
			h.pass(lookInterval, false)
			h.expect(name+", healed", goRedisOf("usw"), runs)
		})
	}
}

// While usw-1 is frozen with most of the voters, the sentinel of euw-1 names it for euw.
// It names another as soon as it hears that usw-1 has no lease, or that a better node has one.
func TestANodeThatIsNamedOnAGuessStartsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t)
		h.expect("a stray", goRedisOf("euw"), runs)
		time.Sleep(7 * time.Second)
		h.expect("as it wakes", goRedisOf("euw"), refused)
		h.pass(500*time.Millisecond, false)
		h.expect("with no lease", goRedisOf("euw"), refused)
		h.expect("its own region's client", goRedisOf("usw"), runs)
		h.expect("a plain client", "PING\r\n", runs)
		h.pass(steadyTime+300*time.Millisecond, true)
		h.expect("as it begins to serve", goRedisOf("euw"), refused)
		h.pass(claimTime, true)
		h.expect("a later stray", goRedisOf("euw"), runs)
	})
}

// As an outage ends, usw-1 finds that euw has no master and that nobody can serve, so it claims euw.
// But go-redis is still there, and has yet to hear that its sentinel has named another node.
func TestAClaimWithoutALeaseStartsNoWriteUntilGoRedisHasHeardTheNews(t *testing.T) {
	for leased, want := range map[bool]string{false: refused, true: runs} {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			time.Sleep(7 * time.Second)
			h.pass(steadyTime, leased)
			for _, p := range h.state.Peers {
				p.Listing.Masters = nil
				p.Listing.Serving = false
				p.Listing.Stopping = true // This leaves usw-1 as the best node for euw.
			}
			h.pass(lookInterval, leased)
			h.expect("at once", goRedisOf("euw"), want)
			h.pass(lateAnswer+300*time.Millisecond, leased)
			h.expect("as go-redis hears", goRedisOf("euw"), want)
			h.pass(time.Second, leased)
			h.expect("later", goRedisOf("euw"), runs)
		})
	}
}

// silence makes these peers the only silent ones.
func (h host) silence(nodes ...wire.NodeID) {
	for i := range h.state.Peers {
		p := &h.state.Peers[i]
		p.Silent = slices.Contains(nodes, p.Node)
	}
}

func (h host) listingOf(node wire.NodeID) *wire.Listing {
	return h.state.Peers[slices.IndexFunc(h.state.Peers, func(p replica.PeerStatus) bool { return p.Node == node })].Listing
}

func (h host) expectMaster(when, region string, want wire.NodeID) {
	h.t.Helper()
	if got := h.directory.Load().service(region).master.node; got != want {
		h.t.Errorf("%s: the master of %s is %s, want %s", when, region, got, want)
	}
}

// guess cuts usw-1 off until it has handed over its region, and names use-1. It returns as the cut ends.
func (h host) guess(standIns ...wire.NodeID) {
	h.silence("euw-1", "euw-2", "use-1", "use-2")
	h.pass(10*time.Second, false)
	h.expectMaster("in the cut", "usw", "use-1")
	for _, node := range standIns {
		l := h.listingOf(node)
		l.Masters = append(l.Masters, "usw")
	}
	h.silence()
}

// A write takes up to a second if the leader pauses.
const toAnswer = time.Second

// The sentinel of use-2 is cut off, and sends the clients of use to usw-1, although use-1 is their master.
func TestAGuessedNodeStartsNoWriteAsTheSentinelReturns(t *testing.T) {
	for name, c := range map[string]struct {
		cut  func(host)
		want string
	}{
		"a cut":        {func(h host) { h.silence("use-2") }, refused},
		"it was deaf":  {func(h host) { h.deafen([]wire.NodeID{"use-2"}, "usw-1") }, refused},
		"a clean stop": {func(h host) { h.listingOf("use-2").Stopping = true; h.silence("use-2") }, runs},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			c.cut(h)
			h.pass(10*time.Second, true)
			h.expect(name+", while it lasts", goRedisOf("use"), runs)
			h.silence()
			h.deafen([]wire.NodeID{"use-2"})
			h.listingOf("use-2").Stopping = false
			h.pass(lookInterval, true)
			h.expect(name+", as it ends", goRedisOf("use"), c.want)
			h.expect(name+", its own region's client", goRedisOf("usw"), runs)
			h.expect(name+", a plain client", "PING\r\n", runs)
			h.pass(guessTime+lateAnswer+300*time.Millisecond, true)
			h.expect(name+", as go-redis hears", goRedisOf("use"), c.want)
			h.pass(time.Second, true)
			h.expect(name+", a later stray", goRedisOf("use"), runs)
			h.silence("use-2")
			h.pass(replicaPatience/2, true)
			h.silence()
			h.pass(lookInterval, true)
			h.expect(name+", after a brief silence", goRedisOf("use"), runs)
		})
	}
}

func TestAHealedSentinelKeepsItsGuessUntilThatNodeHasAnsweredItsWrites(t *testing.T) {
	for _, unheard := range []time.Duration{0, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			h.guess("euw-1")
			h.deafen([]wire.NodeID{"use-1"}, "usw-1")
			h.pass(unheard, false)
			h.deafen([]wire.NodeID{"use-1"})
			h.pass(toAnswer+300*time.Millisecond, false)
			h.expectMaster("as writes are answered", "usw", "use-1")
			h.pass(300*time.Millisecond, false)
			h.expectMaster("afterwards", "usw", "euw-1")
		})
	}
}

func TestASentinelKeepsItsGuessIfTheCutHealsOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t)
		h.guess("euw-1")
		h.pass(time.Second, false)
		h.silence("euw-1", "euw-2", "use-1", "use-2")
		h.pass(10*time.Second, false)
		h.expectMaster("in the second cut", "usw", "use-1")
		h.silence()
		h.pass(toAnswer+300*time.Millisecond, false)
		h.expectMaster("as writes are answered", "usw", "use-1")
		h.pass(300*time.Millisecond, false)
		h.expectMaster("afterwards", "usw", "euw-1")
	})
}

func TestAHealedSentinelKeepsNoGuessInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t)
		h.guess("euw-1")
		h.deafen([]wire.NodeID{"use-1"}, "usw-1")
		h.pass(masterPatience+2*lookInterval, false)
		h.expectMaster("it is never heard", "usw", "euw-1")

		h = newHost(t)
		h.guess("use-1")
		h.pass(2*returnTime, false)
		h.listingOf("use-1").Masters = []string{"use"}
		h.listingOf("euw-1").Masters = []string{"euw", "usw"}
		h.pass(lookInterval, false)
		h.expectMaster("the guess was right, and hands over", "usw", "euw-1")
	})
}

// By the time usw-1 hears of the true stand-in, use-1 takes its guests' writes again.
func TestASentinelWhoseLinksReturnFarApartWarnsTheNodeThatItGuessed(t *testing.T) {
	knownbug.Shows(t, "healed-sentinel-corrects-its-guess", "is euw-1, want use-1", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			h.guess()
			h.silence("euw-1", "euw-2", "use-2")
			h.pass(rejoinTime, false)
			h.listingOf("euw-1").Masters = []string{"euw", "usw"}
			h.silence()
			h.pass(lookInterval, false)
			h.expectMaster("at the news", "usw", "use-1")
		})
	})
}

func TestANodeThatIsNamedOnAGuessStartsNoWriteOfAClientWithoutAName(t *testing.T) {
	knownbug.Shows(t, "lost-majority-shuffles-masters", `the write got ":1"`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			time.Sleep(7 * time.Second)
			h.expect("as it wakes", goRedisGreeting, refused)
		})
	})
}
