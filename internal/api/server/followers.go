package server

import (
	"context"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/feed"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

// The index of prefixes takes new entries this often at most.
const indexInterval = 2 * time.Millisecond

// follow returns the Topic of a prefix, and sees that the index is fed.
func (s *Server) follow(prefix []byte) *feed.Topic {
	topic, wasEmpty := s.prefixes.Follow(prefix, s.options.Machine.Position())
	if wasEmpty {
		s.feeding.Go(func() { s.feedPrefixes(s.abandoned) })
	}
	return topic
}

// feedPrefixes reads each new entry once, for all who follow a prefix.
func (s *Server) feedPrefixes(ctx context.Context) {
	o := &s.options
	prunings := time.Tick(10 * time.Second)
	for clock.Sleep(ctx, indexInterval) {
		_, slot, grown := o.Machine.Tip()
		if o.Backend.WaitSaved(ctx, slot) != nil {
			continue
		}
		kv.ScanChanges(s.slices.Of(o.State, "", nil), s.prefixes.Through()+1, func(position uint64, keys [][]byte, every bool) bool {
			s.prefixes.Note(position, keys, every)
			return ctx.Err() == nil
		})
		select {
		case <-grown:
		case <-ctx.Done():
		case <-prunings:
			if s.prefixes.Prune() {
				return
			}
		}
	}
}

// followPrefixes is for a query that has passed its barrier. It returns what awaitStream does.
func (p *pending) followPrefixes(topics []*feed.Topic, slot wire.Slot) (reply []byte, failure error) {
	if failure := p.awaitSaved(slot); failure != nil {
		return nil, failure
	}
	isHung := false
	state := p.conn.slicedState(func() { isHung = true })
	var skips []func(uint64) uint64
	for _, topic := range topics {
		skips = append(skips, topic.Skip)
	}
	watcher := feed.NewWatcher(topics...)
	defer watcher.Stop()
	failure = p.follow(func() <-chan struct{} {
		through, changed := watcher.Watch()
		found, err := p.query.Sift(state, through, skips...)
		if isHung {
			return nil
		}
		if err != nil {
			reply = p.failQuery(err)
		}
		if found || err != nil {
			return nil
		}
		return changed
	})
	if isHung {
		return nil, errDiskHangs
	}
	return reply, failure
}

// ReportStream gives up if the disk hangs.
func (s *Server) ReportStream() (_ kv.StreamReport, ok bool) {
	ok = true
	report := s.options.Machine.ReportStream(s.slices.Of(s.options.State, "", func() { ok = false }))
	return report, ok
}

// userNames returns a query's UserName. The state lacks the name of a user who has not written since
// version.Mended. This node's users may have it, and otherwise its hash stands for it.
func (s *Server) userNames() func(machine.User) string {
	names := map[machine.User]string{}
	return func(user machine.User) string {
		if name, found := s.options.Machine.UserName(user); found {
			return name
		}
		if name, found := names[user]; found {
			return name
		}
		names[user] = fmt.Sprintf("#%08x", uint32(user))
		for _, name := range s.options.Users.Names() {
			if kv.OwnerNamed(name).User() == user {
				names[user] = name
			}
		}
		return names[user]
	}
}
