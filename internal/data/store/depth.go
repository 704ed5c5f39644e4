package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/protocol/share"
)

const (
	// Each compaction out of the first level rewrites all of the next, so it takes at least so many layers together.
	minLayers, maxLayers = 8, 32

	// While it runs, so many more may gather without slowing anyone.
	spareLayers = 16

	// Each compaction has a file of each layer open. A low limit on open files allows no more than minLayers.
	filesPerLayer = 32
)

// layers returns how many a compaction takes. A layer has the stream and the window of all writes, but only this
// node's share of their keys. So a node with a quarter needs four times as many layers for the same bytes of keys.
// With eight, it would write twice as much in compactions: see journal/runs/shares-growth.md.
func (o Options) layers() int {
	first, end := o.Share.Bounds()
	if first == end { // It has only common keys.
		return minLayers
	}
	return max(min(minLayers*share.Bins/(end-first), maxLayers, stateFiles()/filesPerLayer), minLayers)
}

func (o Options) easyDepth() int { return o.layers() + spareLayers }

// knownDepth is that of a first level with so many bytes.
type knownDepth struct {
	size  int64
	depth int
}

// depth is the most files of the first level that overlap at any key. Up to the easy depth it may say more.
//
// Pebble's count of sublevels is only a bound. If keys come nearly in order, each file overlaps the one before, and adds
// a sublevel. Pebble rightly compacts none of them, so a store that waited for that count to fall would wait for ever.
func (d *stateDB) depth() int {
	first := d.db.Metrics().Levels[0]
	if int(first.Sublevels) <= d.gatherer.store.options.easyDepth() {
		return int(first.Sublevels)
	}
	known := d.lastDepth.Load() // The list has the files of all levels, and may be long.
	if known == nil || known.size != first.TablesSize {
		levels, err := d.db.SSTables()
		if err != nil {
			return int(first.Sublevels)
		}
		known = &knownDepth{first.TablesSize, mostOverlapping(levels[0])}
		d.lastDepth.Store(known)
	}
	return known.depth
}

func mostOverlapping(files []pebble.SSTableInfo) (most int) {
	var firsts, lasts [][]byte
	for _, file := range files {
		firsts, lasts = append(firsts, file.Smallest.UserKey), append(lasts, file.Largest.UserKey)
	}
	slices.SortFunc(firsts, bytes.Compare)
	slices.SortFunc(lasts, bytes.Compare)
	ended := 0
	for begun, first := range firsts {
		for bytes.Compare(lasts[ended], first) < 0 {
			ended++
		}
		most = max(most, begun+1-ended)
	}
	return most
}
