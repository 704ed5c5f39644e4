package effects

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// A replay that walked the list for each edit would need hours for these.
func TestManyEditsInTheMiddleOfALongListAreReplayed(t *testing.T) {
	const length = 900_000
	take := edit{verb: verbTakeFirst, length: length, word: []byte("old")}
	for rank := length - 1; rank >= 0; rank -= 3 {
		take.ranks = append(take.ranks, rank)
	}
	edits, want := []edit{take}, [][]byte{}
	for rank := 0; rank < length/3*2; rank += 4 {
		want = append(want, []byte(strconv.Itoa(rank)))
		edits = append(edits, edit{verb: verbReplace, from: rank, value: want[len(want)-1]})
	}
	s := replay(edits)
	if s.runs.size() != length/3*2 || len(s.old) != 1 || !slices.EqualFunc(s.survivors(), want, slices.Equal) {
		t.Errorf("%d elements are left, %d of them new, and %d old ones were found", s.runs.size(), len(s.survivors()), len(s.old))
	}
}

func TestASketchAgreesWithTheWholeList(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		whole := make([][]byte, random.IntN(50)) // Old elements are nil.
		s := replay([]edit{{verb: verbKeep, length: len(whole), to: len(whole)}})
		for step := range 100 {
			from := random.IntN(len(whole) + 1)
			if to := min(from+random.IntN(4), len(whole)); random.IntN(3) == 0 {
				s.cut(from, to)
				whole = slices.Delete(whole, from, to)
			} else {
				s.insert(from, []byte{byte(step)})
				whole = slices.Insert(whole, from, []byte{byte(step)})
			}
			for rank, element := range whole {
				if got := s.runs.at(rank).element; s.runs.size() != len(whole) || !slices.Equal(got, element) {
					t.Fatalf("seed %d, step %d: rank %d of %d has %v, and should be %v of %d", seed, step, rank, s.runs.size(), got, element, len(whole))
				}
			}
		}
	}
}
