package sublease

import (
	"reflect"
	"testing"
	"time"
)

const ms = time.Millisecond

// cache is the least storage that a child can have.
type cache struct {
	*Child
	entries map[Tag]Epoch
}

func newCache() *cache { return &cache{NewChild(), map[Tag]Epoch{}} }

func (c *cache) take(asked Request, g Grant) (afresh bool) {
	return c.Granted(asked, &g, func(tag Tag, _ Epoch) { delete(c.entries, tag) })
}

func (c *cache) renew(parent int, now time.Duration, next Position, tags ...Tag) (afresh bool) {
	return c.take(c.Ask(parent, now), Grant{Next: next, Tags: tags, Length: Length})
}

func (c *cache) fill(parent int, loan Position, tag Tag) bool {
	return c.Keep(parent, loan, func(e Epoch) { c.entries[tag] = e })
}

func (c *cache) hits(now time.Duration, tags ...Tag) bool {
	read := c.Begin()
	for _, tag := range tags {
		read.Uses(c.entries[tag])
	}
	return read.IsCurrent(now)
}

func check(t *testing.T, holds bool, failure string) {
	t.Helper()
	if !holds {
		t.Error(failure)
	}
}

func TestASubLeaseCountsFromItsRequest(t *testing.T) {
	c := newCache()
	c.renew(0, 100*ms, Position{1, 0})
	c.fill(0, Position{1, 0}, 7)
	check(t, c.hits(149*ms, 7), "no hit under a live sub-lease")
	check(t, !c.hits(150*ms, 7), "a hit after the sub-lease")
	c.take(c.Ask(0, 200*ms), Grant{Next: Position{1, 0}, Refusal: "no"})
	check(t, !c.hits(199*ms, 7), "a refusal made the sub-lease longer")
	c.renew(0, 900*ms, Position{1, 0})
	check(t, c.hits(901*ms, 7), "a lapse lost the entry")
}

func TestTagsAreDroppedBeforeTheSubLeaseGrows(t *testing.T) {
	c := newCache()
	c.renew(0, 0, Position{1, 0})
	c.fill(0, Position{1, 0}, 7)
	c.fill(0, Position{1, 0}, 8)
	c.Granted(c.Ask(0, 90*ms), &Grant{Next: Position{1, 1}, Tags: []Tag{7}, Length: Length}, func(tag Tag, _ Epoch) {
		check(t, !c.hits(100*ms, tag), "a hit under the new sub-lease, before the drop")
		delete(c.entries, tag)
	})
	check(t, !c.hits(100*ms, 7), "the entry was not dropped")
	check(t, c.hits(100*ms, 8), "another entry was lost")
}

func TestAReadGoesByTheSubLeaseThatItBeganWith(t *testing.T) {
	c := newCache()
	c.renew(0, 0, Position{1, 0})
	c.fill(0, Position{1, 0}, 7)
	read := c.Begin()
	epoch := c.entries[7]
	c.renew(0, 90*ms, Position{1, 1}, 7)
	read.Uses(epoch)
	check(t, !read.IsCurrent(100*ms), "an entry answered under the sub-lease that came with its tag")
}

func TestLosingThePlaceInARingVoidsItsEntries(t *testing.T) {
	for name, next := range map[string]Position{"another ring": {2, 5}, "tags are missing": {1, 9}} {
		t.Run(name, func(t *testing.T) {
			c := newCache()
			c.renew(0, 0, Position{1, 5})
			c.fill(0, Position{1, 5}, 7)
			check(t, c.take(c.Ask(0, ms), Grant{Next: next}), "it did not start afresh")
			check(t, c.IsVoid(c.entries[7]), "the old entry is valid")
			c.fill(0, next, 8)
			check(t, !c.hits(2*ms, 8), "a new entry answered under the old sub-lease")
			c.renew(0, 3*ms, next)
			check(t, c.hits(4*ms, 8) && !c.hits(4*ms, 7), "only the new entry should answer")
		})
	}
}

func TestWhichFillsAreKept(t *testing.T) {
	c := newCache()
	check(t, !c.fill(0, Position{1, 5}, 7), "kept before any grant")
	c.renew(0, 0, Position{1, 5})
	check(t, !c.fill(0, Position{2, 5}, 7), "kept from another ring")
	check(t, !c.fill(0, Position{1, 4}, 7), "kept although a grant overtook it")
	check(t, c.fill(0, Position{1, 5}, 7), "not kept at the cursor")
	check(t, c.fill(0, Position{1, 6}, 7), "not kept beyond the cursor")
}

func TestALateGrantIsIgnored(t *testing.T) {
	c := newCache()
	c.renew(0, 0, Position{1, 0})
	late := c.Ask(0, 40*ms)
	c.take(c.Ask(0, 41*ms), Grant{Next: Position{2, 0}})
	c.fill(0, Position{2, 0}, 7)
	c.take(late, Grant{Next: Position{1, 0}, Length: Length})
	check(t, !c.hits(42*ms, 7), "one ring's sub-lease served another's entry")
}

func TestEachEntryNeedsItsOwnParent(t *testing.T) {
	c := newCache()
	c.renew(0, 0, Position{1, 0})
	c.renew(3, 20*ms, Position{2, 0})
	c.fill(0, Position{1, 0}, 7)
	c.fill(3, Position{2, 0}, 8)
	check(t, c.hits(49*ms, 7, 8), "no hit under two live sub-leases")
	check(t, !c.hits(60*ms, 7, 8) && !c.hits(60*ms, 8, 7), "a hit although one has lapsed")
	c.renew(0, 60*ms, Position{9, 0})
	check(t, c.hits(61*ms, 8), "one parent's restart lost the other's entries")
}

func TestText(t *testing.T) {
	want := Grant{Tags: []Tag{1, 1<<TagBits - 1}, Next: Position{1 << 63, 77}, Length: Length, Refusal: "why"}
	var got Grant
	encoded := want.Append(nil)
	if err := got.Parse(encoded); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, size := range []int{0, grantHeader - 1, grantHeader + 1, len(encoded) - 1} {
		check(t, got.Parse(encoded[:size]) != nil, "a grant that was cut short was taken")
	}

	loan, rest, lent := CutLoan(append(AppendLoan(nil, want.Next), ":1\r\n"...))
	check(t, lent && loan == want.Next && string(rest) == ":1\r\n", "a loan did not come back whole")
	for _, plain := range []string{"$-1\r\n", "*2\r\n$4\r\nLENT\r\n$-1\r\n", "*2\r\n+LENT x\r\n:1\r\n"} {
		_, rest, lent = CutLoan([]byte(plain))
		check(t, !lent && string(rest) == plain, "a plain reply was taken for a loan")
	}
	loan, lent = ParseLoan(want.Next.Append([]byte(loanWord)))
	check(t, lent && loan == want.Next, "a parsed loan did not come back whole")
}
