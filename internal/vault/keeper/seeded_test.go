package keeper

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/vault"
	"github.com/perchdb/perch/internal/vault/bucket"
	"github.com/perchdb/perch/internal/vault/rebuild"
)

var seeds = flag.Uint64("seeds", 3, "how many seeds to play")

var errUnreachable = errors.New("no route to the bucket")

func TestSeedsRestoreAllThatTheBackupsClaim(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		if testing.Short() && seed > 0 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSite(t, seed)
			s.rounds(10)
			for range 8 {
				s.fault()
				s.rounds(s.random.IntN(6))
			}
			s.rounds(emptyRounds + retryRounds + 20)
			s.checkStatus()
			s.checkList()
		})
	}
}

func (s *site) rounds(count int) {
	for range count {
		for range s.random.IntN(3) {
			s.anyHost().write()
		}
		s.pass(time.Second)
		for _, h := range s.hosts {
			if !h.isDown {
				h.round()
			}
		}
	}
}

func (s *site) anyHost() *host { return s.hosts[s.random.IntN(len(s.hosts))] }

// fault plays one to its end.
func (s *site) fault() {
	h, length := s.anyHost(), 1+s.random.IntN(30)
	faults := map[string]func(){
		"a restart":    h.restart,
		"a new leader": func() { s.leader = h.name },
		"a pause": func() {
			h.isDown = true
			s.rounds(length)
			h.isDown = false
		},
		"a flood": func() {
			for range 50 {
				s.anyHost().write()
			}
		},
		"a skewed clock": func() { h.skew = time.Duration(s.random.IntN(500)-250) * time.Millisecond },
		"clocks in doubt": func() {
			h.doubts = true
			s.rounds(length)
			h.doubts = false
		},
		"an outage, with takeovers": func() {
			s.outage = []error{errUnreachable, bucket.ErrStalled, syscall.ENOSPC}[s.random.IntN(3)]
			for range length {
				for range 4 {
					s.takeOver()
					s.check(s.order(nil))
				}
				s.rounds(1)
			}
			s.outage = nil
		},
		"trimmed logs": func() {
			for _, h := range s.hosts[:1+s.random.IntN(3)] {
				h.trimmed = s.checkpoint.Slot
			}
		},
		"an emptied bucket": func() { s.volume = volume{} },
		"a swapped bucket": func() {
			volume := s.volume
			s.volume = map[string]file{}
			s.rounds(length)
			s.volume = volume
		},
		"a rollback": func() {
			before := maps.Clone(s.volume)
			s.rounds(length)
			s.volume = before
		},
		"a lost object": func() { s.harm(func(name string) { delete(s.volume, name) }) },
		"a cut object": func() {
			s.harm(func(name string) { s.volume[name] = file{s.volume[name].content[:length], s.now} })
		},
		"a flipped bit": func() {
			s.harm(func(name string) {
				f := s.volume[name]
				f.content = bytes.Clone(f.content)
				f.content[len(f.content)-length] ^= 1
				s.volume[name] = f
			})
		},
	}
	name := slices.Sorted(maps.Keys(faults))[s.random.IntN(len(faults))]
	s.Logf("at slot %d: %s (%s, %d)", s.checkpoint.Slot, name, h.name, length)
	faults[name]()
}

func (s *site) catalog() vault.Catalog {
	all, err := vault.Vault{Bucket: s}.Catalogs(s.Context())
	s.check(err)
	if len(all) > 1 {
		s.Fatalf("the log never forked, but there are these timelines: %v", all)
	}
	return append(all, vault.Catalog{})[0]
}

func (s *site) harm(do func(name string)) {
	c := s.catalog()
	if victims := [][]vault.Object{c.Fulls, c.Segments}[s.random.IntN(2)]; len(victims) > 0 {
		do(victims[s.random.IntN(len(victims))].Name())
	}
}

func (s *site) checkStatus() {
	for _, h := range s.hosts {
		status := h.keeper.Status()
		if status.Failure+status.Overdue != "" || status.FullTime.IsZero() || s.now.Sub(status.LogTime) > 3*time.Second {
			s.Fatalf("long after the last fault, %s has %+v", h.name, status)
		}
	}
	status := s.hosts[0].keeper.Status()
	s.restoreToTime(status.FullTime)
	s.restoreToTime(status.LogTime)
	position, err := s.restore(kv.Limit{})
	s.check(err)
	if i := slices.IndexFunc(s.writes[position+1:], func(w write) bool { return w.acknowledged.Before(status.LogTime) }); i >= 0 {
		s.Fatalf("a restore to the end stops at position %d", position)
	}
}

// checkList restores both ends of each stretch of log that the list shows, and points within it. That runs every slot.
func (s *site) checkList() {
	c := s.catalog()
	for i, full := range c.Fulls {
		end := c.End(full).Last
		if i+1 < len(c.Fulls) {
			end = min(end, c.Fulls[i+1].Last)
		}
		last := s.positionAt(int(end))
		within := full.Position + s.random.Uint64N(last-full.Position+1)
		for _, position := range slices.Compact([]uint64{full.Position, within, max(last, within+1) - 1, last}) {
			if got, err := s.restore(kv.Limit{Position: &position}); err != nil || got != position {
				s.Fatalf("a restore to position %d gives %d and %v", position, got, err)
			}
		}
		dated := c.LastDated(end).Time
		for _, limit := range []time.Time{dated, s.writes[within].sent.Add(-time.Millisecond), s.writes[within].acknowledged.Add(time.Millisecond)} {
			if !limit.Before(full.Time) && !limit.After(dated) {
				s.restoreToTime(limit)
			}
		}
	}
}

func (s *site) positionAt(slots int) (position uint64) {
	for i := range s.log[:slots] {
		if len(s.log[i].Command) > len(kv.Barrier()) {
			position++
		}
	}
	return position
}

// restoreToTime demands a right result, or a choice of positions that has one.
func (s *site) restoreToTime(limit time.Time) {
	from, err := s.restore(kv.Limit{Time: limit})
	to := from
	if err != nil {
		_, choice, _ := strings.Cut(err.Error(), "give a --position ")
		if _, notNamed := fmt.Sscanf(choice, "from %d to %d", &from, &to); notNamed != nil {
			s.Fatalf("a restore to %v: %v", limit, err)
		}
	}
	for position := from; position <= to; position++ {
		hasLater := slices.ContainsFunc(s.writes[:position+1], func(w write) bool { return w.sent.After(limit) })
		lacksEarlier := slices.ContainsFunc(s.writes[position+1:], func(w write) bool { return w.acknowledged.Before(limit) })
		if !hasLater && !lacksEarlier {
			return
		}
	}
	s.Fatalf("no position from %d to %d is right for %v", from, to, limit)
}

// restore returns the position that it has reached, and checks that the result is the true log through that.
func (s *site) restore(limit kv.Limit) (uint64, error) {
	var out bytes.Buffer
	r := rebuild.Request{Vault: vault.Vault{Bucket: s}, Keys: []age.Identity{s.key}, Limit: limit, Scratch: s.TempDir(), Note: func(string, ...any) {}}
	if err := r.WriteBackup(s.Context(), &out); err != nil {
		return 0, err
	}
	h, _, err := backup.Peek(&out)
	s.check(err)
	if h.Hash != s.writes[h.Position].hash {
		s.Fatalf("the state at position %d is not the true one", h.Position)
	}
	return h.Position, nil
}

func TestARestoreNoticesThatTheLastSegmentAndTheHeartbeatAreLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0)
	s.rounds(10)
	s.check(s.Delete(t.Context(), []string{s.catalog().Head().Name(), "0000000000000007.json"}))
	if _, err := s.restore(kv.Limit{}); err == nil || !strings.Contains(err.Error(), "has a gap") {
		t.Errorf("got %v", err)
	}
}
