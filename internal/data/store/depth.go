package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// knownDepth is that of a first level with so many bytes.
type knownDepth struct {
	size  int64
	depth int
}

// depth is the most files of the first level that overlap at any key. Up to easyDepth it may say more.
//
// Pebble's count of sublevels is only a bound. If keys come nearly in order, each file overlaps the one before, and adds
// a sublevel. Pebble rightly compacts none of them, so a store that waited for that count to fall would wait for ever.
func (d *stateDB) depth() int {
	first := d.db.Metrics().Levels[0]
	if first.Sublevels <= easyDepth {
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
