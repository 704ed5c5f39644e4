package lease

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	ms   = time.Millisecond
	sure = Longest + Drift // for a grantor that starts at zero
)

var (
	holder = wire.Peer{Node: "h", Incarnation: 1}
	voters = []wire.Peer{voter("a"), voter("b"), voter("c")}
)

func voter(node wire.NodeID) wire.Peer { return wire.Peer{Node: node, Incarnation: 1} }

func grantOf(sent, length time.Duration, floor wire.Slot) *wire.Grant {
	return &wire.Grant{Holder: holder.Incarnation, Sent: sent, Length: length, Floor: floor}
}

func TestHolderUntil(t *testing.T) {
	type answer struct {
		from  wire.NodeID
		grant *wire.Grant
	}
	a, b := answer{"a", grantOf(10, 300, 0)}, answer{"b", grantOf(20, 400, 5)}
	for _, c := range []struct {
		name    string
		answers []answer
		applied wire.Slot
		want    time.Duration
	}{
		{"no grants", nil, 9, 0},
		{"a minority", []answer{a}, 9, 0},
		{"one voter twice", []answer{a, {"a", b.grant}}, 9, 0},
		{"R1: from when the request was sent", []answer{a, b}, 9, 310},
		{"the majority that lasts longest", []answer{a, b, {"c", grantOf(30, 500, 0)}}, 9, 420},
		{"an overtaken grant shortens nothing", []answer{a, b, {"a", grantOf(5, 300, 0)}}, 9, 310},
		{"a refusal", []answer{a, {"b", grantOf(900, 0, 0)}}, 9, 0},
		{"a node that does not vote", []answer{a, {"r", b.grant}}, 9, 0},
		{"R2: short of a floor", []answer{a, b}, 4, 0},
		{"R2: at the floor", []answer{a, b}, 5, 310},
		{"R2: a new run has its own floor", []answer{a, b, {"a", grantOf(50, 300, 6)}}, 5, 0},
		{"R2: a late grant does not lower it", []answer{b, {"a", grantOf(50, 300, 6)}, a}, 5, 0},
		{"R3: another incarnation's grant", []answer{a, {"b", &wire.Grant{Holder: 2, Sent: 20, Length: 400}}}, 9, 0},
	} {
		h := NewHolder(holder.Incarnation)
		for _, answer := range c.answers {
			h.Granted(voter(answer.from), answer.grant)
		}
		if got := h.Until(voters, c.applied); got != c.want {
			t.Errorf("%s: the lease ends at %d, want %d", c.name, got, c.want)
		}
	}
}

func TestGrantOfASupersededVoterDoesNotCount(t *testing.T) { // R13
	h := NewHolder(holder.Incarnation)
	h.Granted(voters[0], grantOf(10, 300, 0))
	if until := h.Until([]wire.Peer{{Node: voters[0].Node, Incarnation: 2}}, 0); until != 0 {
		t.Errorf("the lease lasts until %d", until)
	}
}

func TestHandBackDisownsAllRequestsSoFar(t *testing.T) {
	h, one := NewHolder(holder.Incarnation), voters[:1]
	h.Granted(voters[0], grantOf(10, 300, 0))
	h.HandBack(20)
	h.Granted(voters[0], grantOf(20, 300, 0)) // was on its way
	if until := h.Until(one, 0); until != 0 {
		t.Errorf("a lease that was handed back lasts until %d", until)
	}
	if got, want := *h.Request(21, time.Hour), (wire.Renew{Sent: 21, Length: Longest, Disowned: 20}); got != want {
		t.Errorf("the next request is %+v, want %+v", got, want)
	}
	h.Granted(voters[0], grantOf(21, 300, 0))
	if until := h.Until(one, 0); until != 321 {
		t.Errorf("the next lease lasts until %d, want 321", until)
	}
}

func wantOwes(t *testing.T, g *Grantor, now time.Duration, want ...wire.Peer) {
	t.Helper()
	if got := g.Owes(now); !slices.Equal(got, want) {
		t.Errorf("at %v it owes %v, want %v", now, got, want)
	}
}

func TestGrantorWaitsOutItsEarlierGrants(t *testing.T) { // R4
	g, req := NewGrantor(0), &wire.Renew{Sent: 1, Length: time.Hour}
	if length, _ := g.Grant(sure-1, holder, req, 0); length != 0 || g.Sure(sure-1) {
		t.Error("it is sure, or grants, too soon")
	}
	if length, _ := g.Grant(sure, holder, req, 0); length != Longest || !g.Sure(sure) {
		t.Errorf("it granted %v, want %v", length, Longest)
	}
}

func TestDebtOutlastsItsLongestGrant(t *testing.T) { // R1
	g := NewGrantor(0)
	g.Grant(sure, holder, &wire.Renew{Sent: 1}, 0) // only measures the round trip
	wantOwes(t, g, sure)
	g.Grant(sure, holder, &wire.Renew{Sent: 2, Length: 400 * ms}, 0)
	g.Grant(sure+ms, holder, &wire.Renew{Sent: 3, Length: 100 * ms}, 0)
	wantOwes(t, g, sure+400*ms+Drift-1, holder)
	wantOwes(t, g, sure+400*ms+Drift)
}

func TestFloorIsFromTheStartOfTheRun(t *testing.T) { // R2
	g, reborn := NewGrantor(0), wire.Peer{Node: holder.Node, Incarnation: 2}
	for _, step := range []struct {
		name           string
		at             time.Duration
		holder         wire.Peer
		highest, floor wire.Slot
	}{
		{"the first grant", 0, holder, 5, 5},
		{"a renewal", 100 * ms, holder, 6, 5},
		{"another incarnation (R3)", 200 * ms, reborn, 7, 7},
		{"the first is still owed", 300 * ms, holder, 8, 5},
		{"after a break", time.Second, holder, 9, 9},
	} {
		g.Owes(sure + step.at)
		if _, floor := g.Grant(sure+step.at, step.holder, &wire.Renew{Sent: 1, Length: 300 * ms}, step.highest); floor != step.floor {
			t.Errorf("%s: the floor is %d, want %d", step.name, floor, step.floor)
		}
	}
}

func TestForgiveNeedsEveryGrantDisowned(t *testing.T) {
	g, other := NewGrantor(0), wire.Peer{Node: holder.Node, Incarnation: 2}
	g.Grant(sure, holder, &wire.Renew{Sent: 20, Length: Longest}, 0)
	g.Grant(sure, holder, &wire.Renew{Sent: 10, Length: Longest}, 0) // overtaken on the way
	g.Grant(sure, other, &wire.Renew{Sent: 10, Length: Longest}, 0)
	g.Forgive(holder, 19)
	wantOwes(t, g, sure, holder, other)
	reported := g.Owes(sure)
	g.Forgive(holder, 20)
	wantOwes(t, g, sure, other)
	if !slices.Equal(reported, []wire.Peer{holder, other}) {
		t.Errorf("a report already sent now says %v", reported)
	}
}

// pair is a holder and one voter, on a network that loses, repeats and reorders.
// The voter's clock runs as fast as Drift allows.
type pair struct {
	now     time.Duration
	holder  *Holder
	grantor *Grantor
	highest wire.Slot
	unnamed wire.Slot // the highest slot vouched for in a report that left the holder out

	requests []*wire.Renew
	grants   []*wire.Grant
}

func (p *pair) grantorClock() time.Duration { return time.Hour + p.now + p.now/(Longest/Drift) }

func (p *pair) request(t *rapid.T) {
	p.now++
	length := rapid.SampledFrom([]time.Duration{0, 100 * ms, Longest, time.Hour}).Draw(t, "length")
	p.requests = append(p.requests, p.holder.Request(p.now, length))
}

func (p *pair) grant(t *rapid.T) {
	req := p.requests[len(p.requests)-1-rapid.IntRange(0, len(p.requests)-1).Draw(t, "age")]
	p.grantor.Forgive(holder, req.Disowned)
	length, floor := p.grantor.Grant(p.grantorClock(), holder, req, p.highest)
	p.grants = append(p.grants, grantOf(req.Sent, length, floor))
}

func (p *pair) deliver(t *rapid.T) {
	p.holder.Granted(voters[0], p.grants[len(p.grants)-1-rapid.IntRange(0, len(p.grants)-1).Draw(t, "age")])
}

// report checks what release relies on: a holder that uses a grant has applied
// every slot for which the voter vouched without naming it.
func (p *pair) report(t *rapid.T) {
	p.highest++
	if now := p.grantorClock(); p.grantor.Sure(now) && !slices.Contains(p.grantor.Owes(now), holder) {
		p.unnamed = p.highest
	}
	if p.unnamed > 0 && p.now < p.holder.Until(voters[:1], p.unnamed-1) {
		t.Fatalf("the holder has a lease without slot %d, which was released behind its back", p.unnamed)
	}
}

func TestNoLeaseOutlivesItsDebt(t *testing.T) {
	waits := rapid.SampledFrom([]time.Duration{ms, 99 * ms, 150 * ms, Longest - 10*ms, Longest})
	rapid.Check(t, func(t *rapid.T) {
		p := &pair{holder: NewHolder(holder.Incarnation), grantor: NewGrantor(0)}
		exchange := func(t *rapid.T) { p.request(t); p.grant(t); p.deliver(t) }
		exchange(t)
		t.Repeat(map[string]func(*rapid.T){
			"exchange":  exchange,
			"request":   p.request,
			"grant":     p.grant,
			"deliver":   p.deliver,
			"wait":      func(t *rapid.T) { p.now += waits.Draw(t, "wait") },
			"hand back": func(*rapid.T) { p.holder.HandBack(p.now) },
			"restart":   func(*rapid.T) { p.grantor = NewGrantor(p.grantorClock()) },
			"":          p.report,
		})
	})
}
