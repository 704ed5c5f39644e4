package store

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// warmBatch is how many keys are loaded under one ticket. The longer a ticket is
// held, the more keys have to be read again because of deletes beside them.
const warmBatch = 1024

// warmUp loads all of Data into a view's table, or as much as fits. It leaves
// most cores to the clients, who are being served meanwhile.
func (s *Store) warmUp(v *view) {
	if !v.state.acquire() {
		return
	}
	defer v.state.release()
	start := time.Now()
	edges, err := v.state.dataEdges()
	s.must(err)
	var workers sync.WaitGroup
	var taken, loaded atomic.Int64 // ranges
	ranges := int64(len(edges) - 1)
	for range max(1, runtime.GOMAXPROCS(0)/4) {
		workers.Go(func() {
			for i := taken.Add(1); i <= ranges && s.loadRange(v, edges[i-1], edges[i]); i = taken.Add(1) {
				loaded.Add(1)
			}
		})
	}
	workers.Wait()
	if loaded.Load() == ranges && !v.table.Evicted() {
		v.warm.Store(true)
		s.options.Log.Info("all data is in memory", "keys", v.table.Len(), "took", time.Since(start))
	} else if v.table.Evicted() && s.view.Load() == v {
		s.options.Log.Warn("the data does not fit in memory, so some reads go to the disk; raise --memory to avoid that", "loaded", v.table.Len())
	}
}

// Overflows reports whether the data has outgrown the memory.
func (s *Store) Overflows() bool { return s.view.Load().table.Evicted() }

// Warming reports whether reads go to the disk for now, and will do so less later.
func (s *Store) Warming() bool {
	v := s.view.Load()
	return !v.warm.Load() && !v.table.Evicted()
}

// loadRange reports whether it reached the end. It gives up once anything has
// been evicted, as everything is from a view that has been replaced.
func (s *Store) loadRange(v *view, from, to []byte) bool {
	for from != nil && s.ctx.Err() == nil && !v.table.Evicted() {
		var err error
		from, err = v.loadBatch(from, to)
		s.must(err)
	}
	return from == nil
}

// dataEdges cuts Data into ranges of about a file each.
func (d *stateDB) dataEdges() ([][]byte, error) {
	levels, err := d.db.SSTables()
	lower, upper := bounds(machine.Data, nil, nil)
	edges := [][]byte{lower, upper}
	for _, file := range slices.Concat(levels...) {
		if edge := file.Smallest.UserKey; bytes.Compare(edge, upper) < 0 {
			edges = append(edges, edge)
		}
	}
	slices.SortFunc(edges, bytes.Compare)
	return slices.CompactFunc(edges, bytes.Equal), err
}

// loadBatch loads the first keys of [from, to) and returns where to go on, or nil.
func (v *view) loadBatch(from, to []byte) (next []byte, err error) {
	var refused [][]byte
	ticket, count := v.table.Ticket(), 0
	err = scan(v.state.db, from, to, func(stateKey, value []byte) bool {
		if count++; count > warmBatch || v.table.Evicted() {
			next = bytes.Clone(stateKey)
			return false
		}
		if key := stateKey[1:]; !v.table.Fill(ticket, gate.Hash(key), key, value) {
			refused = append(refused, bytes.Clone(key))
		}
		return true
	})
	for i := 0; i < len(refused) && err == nil; i++ {
		err = v.loadKey(refused[i])
	}
	return next, err
}

func (v *view) loadKey(key []byte) error {
	for !v.table.Evicted() {
		ticket := v.table.Ticket()
		value, found, err := v.state.get([]byte{}, key, math.MaxInt)
		if err != nil || !found || v.table.Fill(ticket, gate.Hash(key), key, value) {
			return err
		}
	}
	return nil
}
