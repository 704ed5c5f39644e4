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
	"github.com/perchdb/perch/internal/sys/clock"
)

// warmBatch is how many keys are loaded under one ticket. The longer a ticket is
// held, the more keys have to be read again because of deletes beside them.
const warmBatch = 1024

// Data that seems to be outsizedFactor times the table is loaded by one worker, which rests outsizedRest times as long as it works.
// So is a share that does not fit, since the table is for the other shares' keys too.
//
// Its first keys are no likelier to be read than any others. To load them would only take the disk and the cores when every
// read misses, and keep a rebuilt node out of service. It goes on all the same, since the files may be full of deleted keys.
const (
	outsizedFactor = 2
	outsizedRest   = 15
	maxBatchTime   = 100 * time.Millisecond // that counts, as the process may have been paused
)

// warmUp loads all of Data into a view's table, or as much as fits. It leaves
// most cores to the clients, who are being served meanwhile.
func (s *Store) warmUp(v *view) {
	if !v.state.acquire() {
		return
	}
	defer v.state.release()
	start := time.Now()
	edges, size, err := v.state.dataEdges()
	s.must(err)
	count := max(1, runtime.GOMAXPROCS(0)/4)
	if room := s.options.tableSize(); size > outsizedFactor*room || size > room && !s.share.IsWhole() {
		count = 1
		v.isOutsized.Store(true)
	}
	var workers sync.WaitGroup
	var taken, loaded atomic.Int64 // ranges
	ranges := int64(len(edges) - 1)
	for range count {
		workers.Go(func() {
			for i := taken.Add(1); i <= ranges && s.loadRange(v, edges[i-1], edges[i]); i = taken.Add(1) {
				loaded.Add(1)
			}
		})
	}
	workers.Wait()
	if loaded.Load() == ranges && !v.table.Evicted() {
		v.warm.Store(true)
		v.isOutsized.Store(false)
		s.options.Log.Info("all data is in memory", "keys", v.table.Len(), "took", time.Since(start))
	} else if v.table.Evicted() && s.view.Load() == v {
		s.options.Log.Warn("the data does not fit in memory, so some reads go to the disk; raise --memory to avoid that", "loaded", v.table.Len())
	}
}

// Overflows reports whether the data has outgrown the memory.
func (s *Store) Overflows() bool { return s.view.Load().overflows() }

func (v *view) overflows() bool { return v.table.Evicted() || v.isOutsized.Load() }

// Warming reports whether reads go to the disk for now, and will do so less later.
func (s *Store) Warming() bool {
	v := s.view.Load()
	return !v.warm.Load() && !v.overflows()
}

// loadRange reports whether it reached the end. It gives up once anything has
// been evicted, as everything is from a view that has been replaced.
func (s *Store) loadRange(v *view, from, to []byte) bool {
	for from != nil && s.ctx.Err() == nil && !v.table.Evicted() {
		var err error
		start := time.Now()
		from, err = v.loadBatch(from, to)
		if s.must(err); v.isOutsized.Load() {
			clock.Sleep(s.ctx, outsizedRest*min(time.Since(start), maxBatchTime))
		}
	}
	return from == nil
}

// dataEdges cuts Data into ranges of about a file each. size is that of its largest level below the first, in which no key is twice.
func (d *stateDB) dataEdges() (edges [][]byte, size int64, err error) {
	levels, err := d.db.SSTables()
	lower, upper := bounds(machine.Data, nil, nil)
	edges = [][]byte{lower, upper}
	for level, files := range levels {
		var bytesInLevel int64
		for _, file := range files {
			if edge := file.Smallest.UserKey; bytes.Compare(edge, upper) < 0 {
				edges = append(edges, edge)
				bytesInLevel += int64(file.Size)
			}
		}
		if level > 0 {
			size = max(size, bytesInLevel)
		}
	}
	slices.SortFunc(edges, bytes.Compare)
	return slices.CompactFunc(edges, bytes.Equal), size, err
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
