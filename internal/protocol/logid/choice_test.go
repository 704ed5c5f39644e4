package logid

import (
	"strings"
	"testing"
	"time"
)

var (
	prod      = ID{Name: "prod", Cluster: Mark(1, false)}
	recovered = ID{Name: "prod", Cluster: prod.Cluster, Era: 7}
	restored  = ID{Name: "prod", Cluster: Mark(2, true)}
	namesake  = ID{Name: "prod", Cluster: Mark(restored.Cluster, false)}
	staging   = ID{Name: "staging", Cluster: Mark(3, false)}

	down Claim
)

func leased(id ID) Claim   { return Claim{ID: id, IsLeased: true} }
func unleased(id ID) Claim { return Claim{ID: id} }

func (c Claim) at(position uint64) Claim {
	c.Position = position
	return c
}

// listing gives the node a cluster file, with a letter for each address.
func (c Claim) listing(addresses string) Claim {
	c.Addresses = strings.Split(addresses, "")
	return c
}

// A client lists the addresses a, b and c.
type client struct {
	Choice
	name string
	now  time.Time
}

func newClient(name string) *client { return &client{name: name, now: time.Unix(1e9, 0)} }

func (c *client) ask(address string, claim Claim) error {
	if claim.ID == down.ID {
		c.Lost(address)
		return errEmpty
	}
	claim.AskedAt = c.now
	return c.Judge(address, claim, Wanted{Name: c.name, Addresses: []string{"a", "b", "c"}}, c.now)
}

// hear has the first nodes make their claims again and again for a time, and returns the last verdict on a.
func (c *client) hear(d time.Duration, claims ...Claim) (err error) {
	for end := c.now.Add(d); !c.now.After(end); c.now = c.now.Add(100 * time.Millisecond) {
		err = c.ask("a", claims[0])
		for i, claim := range claims[1:] {
			_ = c.ask("bc"[i:][:1], claim) // Only the first is under test.
		}
	}
	return err
}

// ofProd has used all three nodes, up to a position.
func ofProd(position uint64) *client {
	c, node := newClient(""), leased(prod).at(position)
	_ = c.hear(time.Second, node, node, node)
	return c
}

func TestWhichLogIsFollowed(t *testing.T) {
	for name, test := range map[string]struct {
		claim, other Claim
		isUsed       bool
	}{
		"the same log without a lease":   {unleased(prod), down, true},
		"an empty node":                  {unleased(ID{Name: "prod"}), down, false},
		"another cluster":                {leased(staging), down, false},
		"a new cluster of the same name": {leased(namesake), down, false},
		"a later era":                    {leased(recovered), leased(prod), true},
		"a recovery that has not ended":  {unleased(recovered), down, false},
		"an earlier era":                 {leased(prod), leased(recovered), false},
	} {
		if err := ofProd(0).hear(time.Minute, test.claim, test.other); (err == nil) != test.isUsed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A backup is restored at some listed addresses, as in a drill. The cluster's own nodes then fail the client.
func TestARestoredCopyIsFollowedOnlyAtAnOperatorsWord(t *testing.T) {
	drill := leased(restored)
	for name, last := range map[string]Claim{"unreachable": down, "without a lease": unleased(prod), "restored too": drill} {
		c := ofProd(0)
		if c.hear(time.Minute, drill, drill, last) == nil {
			t.Errorf("it has left a cluster whose last node is %s", name)
		}
		c.FollowRestore(c.now)
		err := c.hear(3*time.Second, drill, drill, last)
		if id, changes := c.Current(); err != nil || id != restored || changes != 1 {
			t.Errorf("its last node is %s, and after the word it has %v, after %d changes: %v", name, id, changes, err)
		}
		if c.hear(time.Minute, leased(prod), leased(prod), leased(prod)) == nil {
			t.Error("it has gone back by itself")
		}
	}
}

// SIGHUP also reloads certificates, so the word may be given by the way.
func TestTheWordMovesNoClientNeedlessly(t *testing.T) {
	drill, stagingCopy := leased(restored), ID{Name: "staging", Cluster: Mark(4, true)}
	for name, test := range map[string]struct{ first, then []Claim }{
		"its cluster serves, and then is cut off": {[]Claim{drill, drill, leased(prod)}, []Claim{drill, drill, down}},
		"the copy has one address":                {[]Claim{drill, down, down}, []Claim{drill, down, down}},
		"the copy has no lease":                   {[]Claim{down}, []Claim{unleased(restored), unleased(restored), down}},
		"the other was never restored":            {[]Claim{down}, []Claim{leased(namesake), leased(namesake), leased(namesake)}},
		"the other has another name":              {[]Claim{down}, []Claim{leased(staging), leased(staging), down}},
		"the other is another name's copy":        {[]Claim{down}, []Claim{leased(stagingCopy), leased(stagingCopy), down}},
	} {
		c := ofProd(0)
		c.FollowRestore(c.now)
		_ = c.hear(time.Second, test.first...)
		_ = c.hear(time.Minute, test.then...)
		if _, changes := c.Current(); changes > 0 {
			t.Errorf("it has moved, though %s", name)
		}
	}
}

func TestTheWordLapses(t *testing.T) {
	c := ofProd(0)
	c.FollowRestore(c.now)
	_ = c.hear(wordLasts, down, down, down)
	if c.hear(time.Minute, leased(restored), leased(restored), down) == nil {
		t.Error("it has moved to a later drill")
	}
}

func TestTheFirstChoiceGoesByMostNodes(t *testing.T) {
	c, stray, own := newClient(""), leased(staging).listing("abc"), leased(prod).listing("abc")
	if err := c.hear(firstWait/2, stray); err != ErrUndecided {
		t.Errorf("with one answer: %v", err)
	}
	if err := c.hear(time.Minute, stray, own); err != errTie {
		t.Errorf("with two: %v", err)
	}
	_ = c.hear(time.Second, stray, own, unleased(prod))
	if id, changes := c.Current(); id != prod || changes != 0 {
		t.Errorf("it has %v, after %d changes", id, changes)
	}
}

func TestALoneNodeIsUsedOnlyOnEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		wanted string
		node   Claim
		isUsed bool
	}{
		"a stray that tells no addresses":        {"", leased(staging), false},
		"a stray under an alias":                 {"", leased(staging).listing("xyz"), false},
		"a stray whose file lacks the others":    {"", leased(staging).listing("axy"), false},
		"a stray whose file has all, if named":   {"prod", leased(staging).listing("abc"), false},
		"a drill under an alias, if named":       {"prod", leased(restored).listing("xyz"), false},
		"a namesake whose file lacks the others": {"prod", leased(namesake).listing("axy"), false},
		"a member whose file has most":           {"", leased(prod).listing("ab"), true},
		"that, of a restored cluster":            {"", leased(restored).listing("ab"), true},
		"a member under an alias, if named":      {"prod", leased(prod).listing("xyz"), true},
	} {
		if err := newClient(test.wanted).hear(time.Minute, test.node, down, down); (err == nil) != test.isUsed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMajorityOfTheListIsEvidence(t *testing.T) {
	if err := newClient("").hear(time.Second, leased(prod).listing("a"), unleased(prod).listing("b"), down); err != nil {
		t.Error(err)
	}
}

func TestANamedClientUsesItsOwnNodeBesideMoreOfAnotherCluster(t *testing.T) {
	if err := newClient("prod").hear(time.Minute, leased(prod), leased(staging), leased(staging)); err != nil {
		t.Error(err)
	}
}

func TestAClientThatWasOutvotedUsesNeitherCluster(t *testing.T) {
	for _, id := range []ID{staging, namesake, restored} {
		c, first := newClient(""), leased(id).listing("abc")
		_ = c.hear(time.Second, first, down, down)
		if err := c.hear(time.Minute, first, leased(prod), unleased(prod)); err != nil {
			t.Errorf("%v has yielded to as few leases as its own: %v", id, err)
		}
		if c.hear(time.Second, first, leased(prod), leased(prod)) == nil || c.ask("b", leased(prod)) == nil {
			t.Errorf("%v was outvoted, and a node is in use", id)
		}
		if c.hear(time.Minute, first, down, down) == nil {
			t.Errorf("a cut has taken it back to %v", id)
		}
		c.FollowRestore(c.now)
		_ = c.hear(3*time.Second, first, leased(prod), leased(prod))
		if err := c.ask("b", leased(prod)); err != nil {
			t.Errorf("after the word: %v", err)
		}
	}
}

func TestTheChoiceOfAMajorityIsFinal(t *testing.T) {
	late := newClient("prod")
	_ = late.hear(time.Second, leased(prod), down, down)
	_ = late.hear(0, leased(prod), leased(prod))
	for _, c := range []*client{ofProd(0), late} {
		if err := c.hear(time.Minute, leased(prod), leased(namesake), leased(namesake)); err != nil {
			t.Errorf("it has left its last node: %v", err)
		}
		if c.hear(time.Minute, leased(namesake), leased(namesake), leased(namesake)) == nil {
			t.Error("it uses a cluster that has taken over its addresses")
		}
	}
}

func TestANamelessNodeIsUsedOnlyWhereNoOtherIs(t *testing.T) {
	if newClient("").JudgeNameless("a") != nil || ofProd(0).JudgeNameless("a") == nil {
		t.Error("it is refused with no cluster chosen, or used beside one")
	}
}

func TestHalfOfTheListIsEvidenceOnlyBesideItsNamesakes(t *testing.T) {
	for isUsed, other := range map[bool]Claim{true: unleased(prod).listing("ab"), false: down} {
		c, w := newClient(""), Wanted{Addresses: []string{"a", "b"}}
		_ = c.Judge("b", other, w, c.now)
		if err := c.Judge("a", leased(restored).listing("a"), w, c.now); (err == nil) != isUsed {
			t.Errorf("beside %v: %v", other, err)
		}
	}
}
