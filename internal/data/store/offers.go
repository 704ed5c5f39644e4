package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// resumeWindow is how long both sides keep a broken transfer, and how long
	// a receiver has to ask for more of the log that follows a finished one.
	resumeWindow = time.Minute
	maxOffers    = 64

	noSlot = wire.Slot(math.MaxUint64)
)

var errEmpty = errors.New("this node is empty: ask another")

var errWithdrawn = errors.New("the disk is too full to keep the old files that are yet to be sent")

// An offer is an image that somebody is taking or may come back for.
//
// That of a snapshot also keeps the log that follows it from being trimmed, while the image is sent and then while the
// peer reads that log. Once in each resume window, it lets go of what no peer has asked for in that time.
type offer struct {
	room machine.Room // when it was made

	// These are guarded by offers.mu.
	image    *image // nil while it is being made
	senders  int
	lastUsed time.Time
	slot     wire.Slot // the log after it is kept
	read     wire.Slot // the lowest slot after that one that has been read since reviewed
	reviewed time.Time
}

type offers struct {
	mu  sync.Mutex // The protocol's loop takes it, so it is never held while the disk works.
	all []*offer
}

// takeOffer returns the offer that can go on from a place, or else a new one.
func (s *Store) takeOffer(life context.Context, from backup.Place, head Head, wanted share.Share) (*offer, error) {
	for _, o := range s.offers.matching(func(o *offer) bool { return o.image.header.ID == from.ID && o.image.header.Share == wanted }) {
		s.offers.take(o)
		if o.image.hasAllFrom(from) {
			return o, nil
		}
		s.offers.putBack(o)
	}
	state := s.acquireView().state
	defer state.release()
	if state.saved.Load() == nil {
		return nil, errEmpty
	}
	if err := s.checkSupplies(state, wanted); err != nil {
		return nil, err
	}
	o := &offer{room: s.Room(), senders: 1, slot: noSlot, read: noSlot}
	if head == nil {
		o.slot = state.savedSlot()
	}
	if !s.offers.add(o) {
		return nil, errors.New("this node is offering too many snapshots and backups: ask another, or again in a minute")
	}
	var im *image
	var err error
	if wanted == s.share {
		im, err = s.makeImage(state, head)
		s.must(err)
	} else {
		im, err = s.startWalk(life, wanted, head)
	}
	s.offers.mu.Lock()
	defer s.offers.mu.Unlock()
	if err != nil {
		s.offers.all = slices.DeleteFunc(s.offers.all, func(other *offer) bool { return other == o })
		return nil, err
	}
	o.image = im
	return o, nil
}

func (all *offers) add(o *offer) (hasRoom bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.all) == maxOffers {
		return false
	}
	all.all = append(all.all, o)
	return true
}

// matching returns those offers with an image that pass a test.
func (all *offers) matching(test func(*offer) bool) (found []*offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, o := range all.all {
		if o.image != nil && test(o) {
			found = append(found, o)
		}
	}
	return found
}

func (all *offers) take(o *offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	o.senders++
}

func (all *offers) putBack(o *offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	o.senders--
	o.lastUsed = time.Now()
	o.reviewed, o.read = o.lastUsed, noSlot
}

// noteRead is told where a peer reads the log. It may be the receiver of any snapshot before that.
func (all *offers) noteRead(from wire.Slot) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, o := range all.all {
		if o.slot < from {
			o.read = min(o.read, from)
			o.lastUsed = time.Now()
		}
	}
}

// oldest returns the slot after which the log must be kept.
func (all *offers) oldest() wire.Slot {
	all.mu.Lock()
	defer all.mu.Unlock()
	slot := noSlot
	for _, o := range all.all {
		slot = min(slot, o.slot)
	}
	return slot
}

// haveLink reports whether some image keeps a file of the state.
func (all *offers) haveLink(name string) bool {
	made := all.matching(func(*offer) bool { return true })
	return slices.ContainsFunc(made, func(o *offer) bool { return o.image.hasLink(name) })
}

// expire removes the images that have been idle for the resume window, and their offers unless the log is being read.
func (all *offers) expire(now time.Time) error {
	var idle []*offer
	all.mu.Lock()
	all.all = slices.DeleteFunc(all.all, func(o *offer) bool {
		if o.senders > 0 || now.Sub(o.reviewed) < resumeWindow {
			return false
		}
		idle = append(idle, o)
		if now.Sub(o.lastUsed) >= resumeWindow {
			return true
		}
		o.slot = o.read - 1
		o.reviewed, o.read = now, noSlot
		return false
	})
	all.mu.Unlock()
	return removeImages(idle)
}

// giveWay removes the images that may be what has exhausted the disk. A disk that
// was so before can still be copied, which may be how its data is moved to a larger one.
func (all *offers) giveWay(room machine.Room) error {
	if room != machine.Exhausted {
		return nil
	}
	return removeImages(all.matching(func(o *offer) bool { return o.room != room }))
}

func removeImages(of []*offer) (err error) {
	for _, o := range of {
		err = errors.Join(err, o.image.remove())
	}
	return err
}
