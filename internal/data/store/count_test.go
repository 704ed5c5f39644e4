package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

// count gives up once it has walked so many keys.
func (d *driver) count(limit int) (keys, walked int) {
	keys = int(d.CountKeys(func(_, _ []byte) bool {
		walked++
		return walked < limit
	}))
	return keys, walked
}

func (d *driver) expectCount() (walked int) {
	d.t.Helper()
	want := len(d.data)
	for key := range d.data {
		if d.options.Uncounted != "" && strings.HasPrefix(key, d.options.Uncounted) {
			want--
		}
	}
	got, walked := d.count(math.MaxInt)
	if got != want {
		d.t.Fatalf("counted %d keys of %d", got, want)
	}
	return walked
}

func TestEveryCountIsExact(t *testing.T) {
	const keys = 6000 // more than are noted
	options := gatherOptions(vfs.NewMem())
	options.Uncounted = "entitlement:00002"
	d := start(t, options)
	d.expectCount()
	rng := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		switch round % 20 {
		case 0:
			d.fill(keys, 8)
		case 15:
			d.clear()
		}
		for range 1 + rng.IntN(20) {
			d.put(keyOf(rng.IntN(keys)), nil)
			d.put(keyOf(rng.IntN(keys))+"+", []byte{})
		}
		d.put("", randomValue(round%2))
		d.save()
		if round%3 == 0 {
			d.count(1 + rng.IntN(1000))
		} else {
			d.expectCount()
		}
	}
}

func TestACountWalksOnlyNearChanges(t *testing.T) {
	const keys = 20_000
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(keys, 8)
	d.count(keys / 2)
	if walked := d.expectCount(); walked > keys/2+2*minStretch {
		t.Errorf("walked %d keys after a count that was given up halfway", walked)
	}
	d.put(keyOf(7000), nil)
	d.save()
	if walked := d.expectCount(); walked > minStretch {
		t.Errorf("walked %d keys after one change", walked)
	}
	if walked := d.expectCount(); walked > 0 {
		t.Errorf("walked %d keys after no change", walked)
	}
}

func TestAChangeThatACountJustMissesIsInTheNext(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(10, 8)
	d.expectCount()
	d.put(keyOf(3), nil)
	d.state().keyCount.changes.note(&d.queued, math.MaxInt)
	d.count(math.MaxInt)
	must(t, d.state().save([]*machine.Save{&d.queued}, 0))
	d.expectCount()
}

func TestStretchesWidenToFitTheirMemory(t *testing.T) {
	const keys = 20_000
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(keys, 8)
	it, err := d.state().db.NewIter(nil)
	must(t, err)
	var c keyCount
	small := Options{Memory: 7 << 12}
	counted, err := c.count(it, small, func(_, _ []byte) bool { return true })
	must(t, errors.Join(err, it.Close()))
	if counted != keys || len(c.stretches) > small.maxStretches() {
		t.Errorf("counted %d keys in %d stretches", counted, len(c.stretches))
	}
}

func TestCountsKeepLittleMemoryHoweverLongTheKeys(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(1, 1)
	d.expectCount()
	const keys, length = 1000, 4 << 10
	for i := range keys {
		d.put(keyOf(i)+strings.Repeat("k", length), []byte("v"))
		d.save()
	}
	noted := 0
	for key := range d.state().keyCount.changes.slots {
		noted += len(key)
	}
	r, starts := recount{options: d.options, width: minStretch}, 0
	for range keys {
		r.add(stretch{start: strings.Repeat("k", length)})
	}
	for _, s := range r.stretches {
		starts += len(s.start)
	}
	if limit := int(d.options.Memory / 32); noted > limit || starts > limit {
		t.Errorf("changed keys take %d bytes, and stretches %d; want at most %d each", noted, starts, limit)
	}
	d.expectCount()
}
