package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A mix is a kind of traffic.
type mix struct {
	roles      []role
	writeEvery int     // one in so many of the open loop's commands is a write
	large      bool    // values are up to 1 MB
	parcels    bool    // and one in 200 has 128 KiB or more
	varied     bool    // more commands, wider ones, and RESP3
	climate    weather // with -perch: of all links between regions, all the time
}

var mixes = map[string]mix{
	"reads": {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 12},
	// Enough is written that logs are trimmed and files compacted, and laggards need snapshots.
	"bulky": {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 4, large: true, varied: true},
	// Most reads follow a write from node to node. The other roles are rarer, so that a large cluster fits one machine.
	// The open loop must still write many times a second, or the time to resume would be the wait for its next write.
	"chases": {roles: append(slowed(8, slices.Concat(commonRoles, lastingRoles)), role{(*client).chase, 200 * time.Millisecond}), writeEvery: 2, varied: true},
	// The next three meet every fault on a network that is never quite well. The first is as bad as the targets allow.
	"drizzle": {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 4, varied: true, climate: weather{loss: 0.001}},
	"lossy":   {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 12, climate: weather{loss: 0.01, reorder: 0.01, duplicate: 0.01}},
	"bursty":  {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 4, large: true, varied: true, climate: weather{bursts: 0.01}},
	// Most faults find a write under way that is large enough to be sent ahead of the log.
	"parcels": {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 4, large: true, parcels: true, varied: true, climate: weather{loss: 0.001}},
	// FLUSHALL deletes everyone's keys, so this needs a cluster of its own.
	"flushes": {roles: append(slices.Clone(commonRoles), role{(*client).flush, 20 * time.Second}), writeEvery: 3, varied: true},
}

func slowed(times time.Duration, roles []role) []role {
	for i := range roles {
		roles[i].rest *= times
	}
	return roles
}

// value returns one that no other write has.
func (c *client) value() string {
	if !c.mix.large {
		return c.unique()
	}
	if c.mix.parcels && c.rng.IntN(200) == 0 {
		return fmt.Sprint(c.unique(), "~", 128<<10+c.rng.IntN(256<<10))
	}
	limit := 600
	switch n := c.rng.IntN(5000); {
	case n == 0:
		limit = 1_000_000
	case n < 50:
		limit = 40_000
	}
	return fmt.Sprint(c.unique(), "~", 32+c.rng.IntN(limit))
}

// inflate turns "7~500" into the 500 bytes that it stands for, and leaves other words alone. So the record stays small,
// and every byte is still compared.
func inflate(word string) string {
	name, length, ok := strings.Cut(word, "~")
	if !ok {
		return word
	}
	id, notID := strconv.ParseUint(name, 10, 64)
	size, notSize := strconv.Atoi(length)
	if notID != nil || notSize != nil {
		return word
	}
	text := append(make([]byte, 0, size), word+"~"...)
	for rng := rand.NewPCG(id, 0); len(text) < size; {
		text = strconv.AppendUint(text, rng.Uint64(), 36)
	}
	return string(text[:size])
}

// deflate undoes inflate, unless a byte has changed.
func deflate(text string) string {
	if parts := strings.SplitN(text[:min(len(text), 32)], "~", 3); len(parts) == 3 && parts[1] == strconv.Itoa(len(text)) {
		if word := parts[0] + "~" + parts[1]; inflate(word) == text {
			return word
		}
	}
	return text
}
