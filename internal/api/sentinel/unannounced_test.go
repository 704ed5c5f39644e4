package sentinel

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/config"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/server"
	"github.com/perchdb/perch/internal/wire"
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

func TestANodeThatIsNamedOnAGuessStartsNoWriteOfAClientWithoutAName(t *testing.T) {
	knownbug.Shows(t, "lost-majority-shuffles-masters", `the write got ":1"`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			h := newHost(t)
			time.Sleep(7 * time.Second)
			h.expect("as it wakes", goRedisGreeting, refused)
		})
	})
}
