package roster

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// An order is what an operator has set for a range: a pin, a strict budget or, if it is zero, neither.
type order struct {
	pinned []string
	budget time.Duration
}

func orderOf(r wire.Range) order {
	if r.Pinned {
		return order{r.Responders, r.Budget}
	}
	return order{budget: r.Budget}
}

func (o order) equals(other order) bool {
	return o.budget == other.budget && slices.Equal(o.pinned, other.pinned)
}

// Governed returns the keys that an order for a prefix changes: those with the prefix, less those with an order for a longer one.
// The first span begins with the prefix itself.
//
// A roster keeps no prefixes. But no longer prefix covers the key that equals this one, so that key has the prefix's
// own order, and any other order within is a narrower one. With "" strict and "ban:" pinned, "" governs all but "ban:".
// A narrower order that is the same as the prefix's own cannot be told from it.
func Governed(ranges []wire.Range, prefix string) Keys {
	start, end := Interval(prefix)
	v := View{Ranges: ranges}
	own := orderOf(ranges[v.RangeOf([]byte(prefix))])
	keys := Keys{{start, end}}
	for i, r := range ranges {
		if o := orderOf(r); !o.equals(own) && !o.equals(order{}) {
			keys = keys.Without(v.Span(i))
		}
	}
	return keys
}

// Inherited returns the change, less its keys, that ends a prefix's own order and leaves it that of the next shorter prefix with one.
// That is the order of the key which is one byte shorter than the prefix.
func Inherited(ranges []wire.Range, prefix string) wire.RosterChange {
	var wider order
	if v := (View{Ranges: ranges}); prefix != "" {
		wider = orderOf(ranges[v.RangeOf([]byte(prefix[:len(prefix)-1]))])
	}
	if wider.pinned != nil {
		return wire.RosterChange{Responders: wider.pinned, Pinned: true, Budget: wider.budget}
	}
	return wire.RosterChange{Responders: []string{wire.Everyone}, Budget: wider.budget}
}
