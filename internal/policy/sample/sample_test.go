package sample

import (
	"math"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func TestSamplesAreFairAtAnyRate(t *testing.T) {
	const limit = 400
	var r Reads
	var dice Dice
	for _, count := range []int{100, 1_000_000, 1_000_000, 0, 300, 50_000} {
		for i := range count { // in runs, as a bias toward early or late keys would show
			r.Note(&dice, [][]byte{{byte(4 * i / count)}}, false)
		}
		s := r.Local.Take(limit)
		if len(s.Keys) > limit || len(s.Keys) < min(count, limit*3/4) || math.Abs(float64(s.Of)-float64(count)) > 0.2*float64(count) {
			t.Fatalf("%d keys gave %d, said to be of %d", count, len(s.Keys), s.Of)
		}
		for quarter := range byte(4) {
			if got := strings.Count(strings.Join(s.Keys, ""), string(quarter)); math.Abs(float64(4*got-len(s.Keys))) > 0.4*float64(len(s.Keys)) {
				t.Fatalf("quarter %d of %d keys has %d of %d samples", quarter, count, got, len(s.Keys))
			}
		}
	}
}

func TestRareForwardedReadsAreAllSeen(t *testing.T) {
	var r Reads
	var readers sync.WaitGroup
	long := []byte(strings.Repeat("k", 2*LongestKey))
	for dice := range Dice(4) {
		readers.Go(func() {
			for i := range 10_000 {
				r.Note(&dice, [][]byte{long}, i%1000 == 0)
			}
		})
	}
	r.Local.Take(10)
	readers.Wait()
	if s := r.Forwarded.Take(100); len(s.Keys) != 40 || s.Of != 40 || len(s.Keys[0]) != LongestKey {
		t.Fatalf("got %d keys of %d", len(s.Keys), s.Of)
	}
}

// BenchmarkNote is what sampling adds to a read, at 400,000 reads a second.
func BenchmarkNote(b *testing.B) {
	var r Reads
	var dice Dice
	keys := [][]byte{[]byte("ent:0000000000012345")}
	for i := 0; b.Loop(); i++ {
		if r.Note(&dice, keys, false); i%200_000 == 0 {
			r.Local.Take(360)
		}
	}
}

func TestTheHottestKeysStandOutForAWhile(t *testing.T) {
	var r Reads
	var writes Sampler
	var dice Dice
	interval := func(hotReads int) {
		for i := range 50_000 {
			r.Note(&dice, [][]byte{strconv.AppendInt(nil, int64(dice.Roll()), 10)}, false)
			if i < hotReads {
				r.Note(&dice, [][]byte{[]byte("hot")}, false)
			}
		}
		r.NoteHits(&dice, maxHits, func(uint32) []byte { return []byte("in a cache") })
		r.Local.Take(360)
	}
	for range keptSamples {
		interval(1500)
	}
	if hot := Hottest(&r, &writes); len(hot) != 1 || hot[0].Key != "hot" || math.Abs(float64(hot[0].Reads)/(1500*keptSamples)-1) > 0.25 {
		t.Fatalf("the hottest keys are %v", hot)
	}
	for range keptSamples {
		interval(0)
	}
	if hot := Hottest(&r, &writes); hot != nil {
		t.Fatalf("even traffic has the hot keys %v", hot)
	}
}
