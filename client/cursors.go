package client

import (
	"bytes"
	"sync"
)

// keptCursors is as many as a node keeps for one user.
const keptCursors = 4096

// cursors remembers which connection gave each of the latest SCAN cursors, since no other node knows it.
// The zero value is ready, for any goroutine.
type cursors struct {
	mu     sync.Mutex
	givers map[string]*conn
	order  []string // oldest first
}

// note takes the cursor in a reply to SCAN.
func (c *cursors) note(text []byte, giver *conn) {
	cursor := string(text)
	if cursor == "0" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.givers == nil {
		c.givers = map[string]*conn{}
	}
	if len(c.order) == keptCursors {
		delete(c.givers, c.order[0])
		c.order = c.order[1:]
	}
	c.givers[cursor] = giver
	c.order = append(c.order, cursor)
}

// giverOf returns where a SCAN must go, or nil if it is a first step or its cursor is not known.
func (c *cursors) giverOf(cursor []byte) *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.givers[string(cursor)]
}

// cursorOf returns the first argument of a SCAN, or nil.
func cursorOf(scan *Command) []byte {
	// The name and the cursor each have a line with their length, and one with their text.
	const cursorLine = 3
	lines := bytes.SplitN(scan.body, []byte("\r\n"), cursorLine+2)
	if len(lines) <= cursorLine {
		return nil
	}
	return lines[cursorLine]
}
