package relay

import "time"

// A read may be answered from the host's cache, but only in its turn: when all commands before it have left the
// queue (R25). Say that GET a misses, and GET b behind it were answered on arrival. Somebody writes b and then a,
// before the node reads a. The client would see the new a, and then the old b.
//
// So a read that is expected to hit stays off the line, and waits for its turn. One that would miss is fetched
// meanwhile, from whichever node has its key. A pipeline's misses thus travel side by side, to several nodes. The
// replies to fetches have no order, so they only fill the cache, and the client never sees them.
//
// A command that needs the line takes all the reads before it along, and so does a read that misses in its turn. To
// go back and forth between cache and line would cost a round trip each time.

// An Outlook is what a cache expects of a read.
type Outlook uint8

// The outlooks.
const (
	Uncached  Outlook = iota
	Cached            // the reply is there now
	Fetchable         // it will probably be there after a fetch
)

// A CachedRead is a read, as the host's cache has it. Recall or Forgo follows Foresee, unless the read goes alone.
type CachedRead interface {
	Foresee() Outlook

	// Fetch ends in Relay.Fetched.
	Fetch()

	// Recall returns a reply that is right at some instant during the call, or nil.
	Recall() []byte

	// Forgo says that a node will answer it.
	Forgo()
}

const (
	// A connection may have so many fetches in flight at first, and one more after each. They share sockets with
	// other clients' commands, so a large reply makes it start again from one.
	firstFetches, maxFetches = 16, 1024
	largeReply               = 16 << 10

	// A fetch that brings nothing has delayed the reads behind it, as when keys are often written. If that
	// happens to more reads than the cache answers, fetching stops for a while, and each time for longer.
	maxDebt, maxCredit       = 32, 1024
	firstPause, longestPause = time.Second, time.Minute
)

// caching is what a relay knows of its reads and the cache. Only lineThrough bears on their order.
type caching struct {
	lineThrough uint64 // commands up to this serial do not wait for the cache

	fetches      int // in flight
	extraFetches int // how many more than firstFetches may be

	credit      int
	pause       time.Duration
	pausedUntil time.Time
}

// foresee takes the newest command, unless that goes alone in any case. It reports whether it should.
func (r *Relay) foresee(c *Command) (goesAlone bool) {
	outlook := Uncached
	if c.Cached != nil {
		outlook = c.Cached.Foresee()
	}
	switch {
	case outlook == Cached:
	case outlook == Fetchable && len(r.queue) == 1 && !r.isFetchingPaused():
		return true // It has its turn, so the node's reply will do.
	case outlook == Fetchable && r.mayFetch():
		r.caching.fetches++
		c.isFetching = true
		c.Cached.Fetch()
	default:
		r.caching.lineThrough = c.serial
	}
	return false
}

func (r *Relay) isFetchingPaused() bool { return r.host.Now().Before(r.caching.pausedUntil) }

// mayFetch is false behind a write. Another will most likely come before the read's turn, and take it along.
func (r *Relay) mayFetch() bool {
	if r.lastWrite >= r.queue[0].serial || r.isFetchingPaused() {
		return false
	}
	return r.caching.fetches < firstFetches+r.caching.extraFetches
}

// Fetched says that a fetch has ended, in whatever way, and how large its reply was.
func (r *Relay) Fetched(c *Command, bytes int) {
	c.isFetching = false
	r.caching.fetches--
	r.caching.extraFetches = min(r.caching.extraFetches+1, maxFetches-firstFetches)
	if bytes > largeReply {
		r.caching.extraFetches = 1 - firstFetches
	}
	r.dispatch()
}

// advance is for the first command that is not on the line. It reports whether that has gone there, or has its reply.
func (r *Relay) advance(c *Command) bool {
	if c.serial <= r.caching.lineThrough {
		if c.Cached != nil {
			c.Cached.Forgo()
			c.Cached = nil
		}
		return r.send(c)
	}
	if c != r.queue[0] || c.isFetching {
		return false
	}
	if reply := c.Cached.Recall(); reply != nil {
		r.caching.gain()
		r.dequeue(reply).finish(reply, false)
		return true
	}
	r.caching.lose(len(r.queue), r.host.Now())
	r.caching.lineThrough = r.added
	r.heardAt = r.host.Now() // The line's node has owed nothing so far.
	return r.advance(c)
}

func (c *caching) gain() {
	c.credit = min(c.credit+1, maxCredit)
	if c.credit == maxCredit {
		c.pause = 0
	}
}

func (c *caching) lose(reads int, now time.Time) {
	c.credit -= min(reads, maxDebt)
	if c.credit >= -maxDebt {
		return
	}
	c.credit = 0
	c.pause = min(max(2*c.pause, firstPause), longestPause)
	c.pausedUntil = now.Add(c.pause)
}
