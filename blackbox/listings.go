package main

import (
	"slices"
	"strconv"
	"strings"
)

// The judge treats what KEYS, SCAN and DBSIZE show as two more keys, which no client can name. Every write that changes
// one gives it a new version. So a listing gets its place among the writes as any read does.
const (
	hotKeys = "the hot keys that exist"
	allKeys = "the number of keys"
)

// list asks which hot keys exist, or how many keys there are. One step of a SCAN is enough for so few.
func (c *client) list() {
	pattern := c.Prefix + "hot:*"
	op := &Op{Kind: listing, Args: []string{"KEYS", pattern}, Keys: []string{hotKeys}}
	switch draw := c.rng.IntN(6); {
	case draw < 2:
		op.Args = []string{"SCAN", "0", "MATCH", pattern}
	case draw == 2 && c.Alone:
		op.Args = []string{"DBSIZE"}
		op.Keys = []string{allKeys}
	}
	c.do(c.home, op)
}

// listed returns the reply to a listing as the judge writes its versions.
func listed(op *Op, got reply) string {
	if op.Args[0] == "DBSIZE" {
		return got.text
	}
	if op.Args[0] == "SCAN" {
		if len(got.items) != 2 || got.items[0].text != "0" {
			return "an unfinished SCAN " + got.String()
		}
		got = got.items[1]
	}
	return bracket(slices.Sorted(slices.Values(got.strings())))
}

// A census knows which keys exist after the entries that have been replayed so far.
type census struct {
	exists map[string]bool
	hot    []string // sorted
}

// count notes what a write left at its keys, and adds a version to each listing that this changes.
func (t *trial) count(state model, keys []string, by *logged) {
	c := &t.census
	for _, key := range keys {
		at, wasListed := slices.BinarySearch(c.hot, key)
		if state[key] == nil || state[key].String() == null {
			delete(c.exists, key)
			if wasListed {
				c.hot = slices.Delete(c.hot, at, at+1)
			}
			continue
		}
		c.exists[key] = true
		if !wasListed && strings.HasPrefix(key, t.Prefix+"hot:") {
			c.hot = slices.Insert(c.hot, at, key)
		}
	}
	for name, text := range c.listings() {
		if versions := t.versions[name]; versions[len(versions)-1].value != text {
			t.addVersion(name, &value{text: text}, by)
		}
	}
}

func (c *census) listings() map[string]string {
	return map[string]string{hotKeys: bracket(c.hot), allKeys: strconv.Itoa(len(c.exists))}
}

func (t *trial) startCensus() {
	t.census.exists = map[string]bool{}
	for name, text := range t.census.listings() {
		t.versions[name] = []version{{value: text}}
	}
}

func (t *trial) placeListing(op *Op) *event {
	e := t.newEvent(op)
	t.placeAmong(rightListing, e, t.versions[op.Keys[0]], op.Reply)
	return e
}

// placeScan orders a SCAN of several steps, over keys that are never deleted. It began before the write of each key that
// it lacks, and ended after the write of each that it lists. Those are one instant if it took one step.
func (t *trial) placeScan(op *Op) {
	first := t.newEvent(op)
	last := first
	if op.Count != 1 {
		last = t.newEvent(op)
		first.precedes(last)
	}
	shown := map[string]bool{}
	for _, key := range op.Keys {
		shown[key] = true
	}
	// The writes are in a chain, so only the nearest on each side needs an edge.
	var newestShown, oldestLacked *logged
	for _, key := range t.keysWith(op.Args[1]) {
		switch by := t.versions[key][1].by; {
		case shown[key] && (newestShown == nil || by.position > newestShown.position):
			newestShown = by
		case !shown[key] && (oldestLacked == nil || by.position < oldestLacked.position):
			oldestLacked = by
		}
	}
	if newestShown != nil {
		newestShown.precedes(last)
	}
	if oldestLacked != nil {
		first.precedes(&oldestLacked.event)
	}
}
