package server

import (
	"errors"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

// This file has the reads whose keys are only on the disk.
//
// Such a read becomes pending, and the loaders bring its keys into memory. They answer nothing: the read
// comes back to its connection, and starts like any other. Meanwhile the connection goes on taking commands.
// Tagged ones are answered at once. Untagged ones wait their turn, but their keys are fetched side by side.

const (
	// A connection takes no more commands while its untagged reads wait for this many keys. So a
	// long pipeline goes at the pace of the disk, and does not make the line that would get it refused.
	maxFetching = 128

	// A tagged read cannot be slowed like that without the reads that hit. It is refused sooner instead.
	taggedPatience   = 100 * time.Millisecond
	untaggedPatience = time.Second
)

var errDiskIsBusy = errors.New("TRYAGAIN this node is overloaded: a key is not in memory, and too many reads are waiting for the disk")

// Loaders is a loader.Pool.
type Loaders interface {
	StartRead(load machine.Load, now, patience time.Duration, done func()) bool
}

// mustFetch is false for a read that another node will answer.
func (c *conn) mustFetch(r *request) bool {
	o := &c.server.options
	return r.is(kv.Read) && !o.State.LoadAtOnce(r.keys, r.hashes) && o.Gate.Allows(c.now(), r.keys)
}

// fetch either makes a read Unready until it comes back by the mailbox, or makes it an error.
func (c *conn) fetch(p *pending) {
	patience := untaggedPatience
	if p.tagged {
		patience = taggedPatience
	}
	load := machine.Load{User: p.owner.User(), Keys: p.keys, Hashes: p.hashes}
	p.Unready = c.server.options.Loaders.StartRead(load, p.arrived, patience, func() { c.mail.post(p) })
	switch {
	case !p.Unready:
		p.err = errDiskIsBusy
		c.counters.refused.Add(uint64(len(p.keys)))
		p.keys = nil
	case !p.tagged:
		c.fetching += len(p.keys)
	}
}

// resume is for the finisher, when a read's keys have been fetched.
func (c *conn) resume(p *pending) {
	p.Unready = false
	p.trail.await(diagnosis.Turn, c.now().Mono)
	switch {
	case !p.tagged:
		c.fetching -= len(p.keys)
	case c.answer(&p.request):
		c.discard(p)
	default:
		c.launch(p)
	}
}
