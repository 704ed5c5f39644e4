package outrun

import "time"

const (
	// Input that shows a caller earns a point. Input that ends inside a command costs several.
	enoughPoints = 16
	mostPoints   = 64
	cutPenalty   = 4

	// A pipeline has arrived within this time, or has been left unread.
	arrivalTime = 250 * time.Millisecond
)

// Callers tells a connection that many callers share from one that carries a bulk load.
//
// Callers go on however late their replies are, so their writes pile up in their own process if the connection is not read.
// A bulk load just waits, and must not be refused. Once both are left unread, their bytes are the same. Before that,
// callers send a few whole commands at a time, and go on with it for longer than a pipeline takes to arrive.
// Whatever has not shown that counts as a bulk load. The zero Callers is ready.
type Callers struct {
	// HasGreeted is for the host to set, at a command that libraries begin with and redis-cli --pipe does not.
	// Nothing else tells callers from a program that prints into that pipe one command at a time.
	HasGreeted bool

	points int
	since  time.Time // when the first of them was earned
	isMany bool

	commands int // since the last pause

	isHeld bool // input has been left unread since the last pause
}

// NoteCommand is for each command that is read.
func (c *Callers) NoteCommand() { c.commands++ }

// hold is for a connection that is left unread with so many writes waiting. If most came at once, one caller has sent a long pipeline.
func (c *Callers) hold(waiting int) {
	c.isHeld = true
	if 2*c.commands > waiting {
		c.points, c.isMany = 0, false
	}
}

// NotePause says that all input has been read and taken, but for a part of a command unless isWhole.
func (c *Callers) NotePause(now time.Time, isWhole bool) {
	switch {
	case c.commands == 0, c.isHeld:
	case !isWhole:
		c.points = max(c.points-cutPenalty, 0)
	case c.HasGreeted:
		if c.points == 0 {
			c.since = now
		}
		c.points = min(c.points+1, mostPoints)
	}
	c.isMany = c.MayBeMany() && now.Sub(c.since) >= arrivalTime
	c.commands, c.isHeld = 0, false
}

// AreMany reports whether the connection has shown itself to be shared.
func (c *Callers) AreMany() bool { return c.isMany }

// MayBeMany reports whether it lacks only the time for that.
func (c *Callers) MayBeMany() bool { return c.points >= enoughPoints }
