package sentinel

import (
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// An onlooker is the sentinel of usw-1, in a cluster of five voters. It watches the master of use.
type onlooker struct {
	*Sentinel
	t      *testing.T
	now    time.Time
	state  *replica.Status
	socket net.Listener // the client port of use-1
}

func newOnlooker(t *testing.T) *onlooker {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	o := &onlooker{t: t, now: time.Now(), socket: socket, state: &replica.Status{Node: "usw-1", Started: true}}
	o.Sentinel = New(config.Node{Region: "usw", Client: "usw-1:6401"}, slog.New(slog.DiscardHandler))
	for _, c := range parseCluster(t, "usw-1 usw, use-1 use, euw-1 euw, euw-2, usw-2") {
		o.state.Members = append(o.state.Members, wire.Member{Node: c.node, Region: c.Region, Voter: true})
		c.Client = "127.0.0.1:0" // Nothing answers there.
		if c.node == "use-1" {
			c.Client = socket.Addr().String()
		}
		o.state.Peers = append(o.state.Peers, replica.PeerStatus{Node: c.node, Listing: c.Listing})
	}
	o.status = func() *replica.Status { return o.state }
	o.pass(time.Second, true)
	return o
}

// pass lets time go by in which the given peers are silent. Each probe ends before the next look.
func (o *onlooker) pass(length time.Duration, leased bool, silent ...wire.NodeID) {
	o.state.Ready = leased
	for i := range o.state.Peers {
		p := &o.state.Peers[i]
		p.Silent = slices.Contains(silent, p.Node)
	}
	for range length / lookInterval {
		o.now = o.now.Add(lookInterval)
		o.look(o.now)
		probe := &o.peers["use-1"].probe
		for probe.running.Load() {
			time.Sleep(time.Millisecond)
		}
		probe.last = time.Time{}
	}
}

func (o *onlooker) hasSwitched() bool { return !o.directory.Load().service("use").switched.IsZero() }

// The master is healthy. Clients that left it would resend their writes in flight.
// A firewall may make the cut by dropping packets, or by refusing connections.
func TestASentinelThatIsCutOffMovesNoOtherRegionsMaster(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		o := newOnlooker(t)
		if refuses {
			_ = o.socket.Close()
		}
		o.pass(100*time.Millisecond, true, "use-1")
		o.pass(500*time.Millisecond, true, "use-1", "euw-1", "euw-2", "usw-2")
		o.pass(2*time.Second, false, "use-1", "euw-1", "euw-2", "usw-2")
		o.claims = map[string]*claim{} // It has no server to hand its own region over with.
		o.pass(time.Minute, false, "use-1", "euw-1", "euw-2", "usw-2")
		o.pass(time.Second, false, "use-1", "euw-2", "usw-2")
		o.pass(200*time.Millisecond, false, "use-1")
		if !refuses {
			o.pass(3*time.Second, true, "use-1")
		}
		o.pass(time.Second, true)
		if o.hasSwitched() {
			t.Errorf("it named another master; the firewall refuses: %v", refuses)
		}
	}
}

func TestASentinelStillReplacesAMasterThatHasFailed(t *testing.T) {
	frozen := newOnlooker(t)
	frozen.pass(masterPatience, true, "use-1")
	crashed := newOnlooker(t)
	_ = crashed.socket.Close()
	crashed.pass(200*time.Millisecond, true, "use-1")
	if !frozen.hasSwitched() || !crashed.hasSwitched() {
		t.Errorf("replaced after a freeze: %v; after a crash: %v", frozen.hasSwitched(), crashed.hasSwitched())
	}
}

func TestASentinelThatIsCutOffRevivesNoMasterThatHadFailedBefore(t *testing.T) {
	for crashed, before := range map[bool]time.Duration{true: 250 * time.Millisecond, false: 3 * time.Second} {
		o := newOnlooker(t)
		if crashed {
			_ = o.socket.Close()
		}
		o.pass(before, true, "use-1")
		o.pass(time.Second, false, "use-1", "euw-1", "euw-2", "usw-2")
		o.claims = map[string]*claim{} // It has no server to hand a region over with.
		o.pass(10*time.Second, false, "use-1", "euw-1", "euw-2", "usw-2")
		if o.directory.Load().service("use").master.node == "use-1" {
			t.Errorf("it names the old master; that had crashed: %v", crashed)
		}
	}
}

// A client asks another sentinel only if this one fails to answer.
func TestASentinelThatStaysCutOffStopsNamingAMasterThatHasCrashed(t *testing.T) {
	knownbug.Shows(t, "cut-off-sentinel-names-a-dead-master", "it still names the dead master", func(t *testing.T) {
		o := newOnlooker(t)
		s := o.Open()
		ask := func() string {
			return brief(s.Answer(nil, resp.V2, [][]byte{[]byte("SENTINEL"), []byte("GET-MASTER-ADDR-BY-NAME"), []byte("use")}))
		}
		port := " " + strconv.Itoa(o.directory.Load().service("use").master.port)
		o.pass(time.Second, false, "use-1", "euw-1", "euw-2", "usw-2")
		o.claims = map[string]*claim{} // It has no server to hand a region over with.
		o.pass(10*time.Second, false, "use-1", "euw-1", "euw-2", "usw-2")
		_ = o.socket.Close()
		o.pass(time.Minute, false, "use-1", "euw-1", "euw-2", "usw-2")
		if answer := ask(); strings.HasSuffix(answer, port) {
			t.Errorf("it still names the dead master: %s", answer)
		}
	})
}

// It has restarted on its disk after its removal, and hears nobody. Its clients must be sent to another sentinel.
func TestARemovedNodeNamesNoMaster(t *testing.T) {
	status := &replica.Status{Node: "use-1", Started: true, Outsider: true}
	status.Members = []wire.Member{{Node: "usw-1", Region: "usw", Voter: true}}
	s := New(config.Node{Region: "use", Client: "use-1:6401"}, slog.New(slog.DiscardHandler))
	s.status = func() *replica.Status { return status }
	now := time.Now()
	isInformedAfter := func(length time.Duration) bool {
		for range length / lookInterval {
			now = now.Add(lookInterval)
			s.look(now)
		}
		return s.directory.Load() != nil
	}
	if isInformedAfter(3 * masterPatience) {
		t.Fatal("it names masters, although it is no member")
	}
	status.Outsider = false
	status.Members = append(status.Members, wire.Member{Node: "use-1", Region: "use"})
	if !isInformedAfter(masterPatience) {
		t.Fatal("it names no master, although it has been added again")
	}
}

// Its network came up late, so it had begun to answer when it heard of its removal.
// One that has served is about to stop, and goes on answering while it hands its clients over.
func TestANodeThatHearsLateOfItsRemovalStopsNamingItself(t *testing.T) {
	for _, hasServed := range []bool{false, true} {
		status := &replica.Status{Node: "use-1", Started: true, Ready: hasServed}
		status.Members = []wire.Member{{Node: "use-1", Region: "use", Voter: true}, {Node: "usw-1", Region: "usw", Voter: true}}
		s := New(config.Node{Region: "use", Client: "use-1:6401"}, slog.New(slog.DiscardHandler))
		s.status = func() *replica.Status { return status }
		s.server = &server.Server{}
		now := time.Now()
		answersAfter := func(length time.Duration) bool {
			for range length / lookInterval {
				now = now.Add(lookInterval)
				s.look(now)
			}
			answer := s.Open().Answer(nil, resp.V2, [][]byte{[]byte("SENTINEL"), []byte("SENTINELS"), []byte("use")})
			return !strings.HasPrefix(string(answer), "-LOADING")
		}
		answersAfter(lookInterval)
		status.Ready = false
		if !answersAfter(2 * masterPatience) {
			t.Fatalf("it does not answer without a majority; it has served: %v", hasServed)
		}
		status.Outsider = true
		if answers := answersAfter(lookInterval); answers != hasServed {
			t.Errorf("it answers after its removal: %v; it has served: %v", answers, hasServed)
		}
		status.Outsider = false
		if !answersAfter(masterPatience) {
			t.Errorf("it does not answer, although it has been added again; it has served: %v", hasServed)
		}
	}
}
