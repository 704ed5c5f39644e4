package share_test

import (
	"fmt"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
)

func TestTextComesBack(t *testing.T) {
	for text, want := range map[string]string{"": "all", "all": "all", "1/1": "all", "none": "none", "2/3": "2/3", "256/256": "256/256"} {
		if s, err := share.Parse(text); err != nil || s.String() != want {
			t.Errorf("%q is read as %v, %v; want %s", text, s, err, want)
		}
	}
	for _, text := range []string{"0/3", "4/3", "1/0", "1/257", "-1/3", "1", "1/", "/3", "1/3/5", "1 / 3", "half", "65537/65539"} {
		if s, err := share.Parse(text); err == nil {
			t.Errorf("%q is read as %v", text, s)
		}
	}
}

func TestEqualSharesHaveEachBinOnceAndSplitExactly(t *testing.T) {
	for of := 1; of <= share.MaxParts/2; of++ {
		next := 0
		for part := 1; part <= of; part++ {
			s, _ := share.New(part, of)
			first, end := s.Bounds()
			if first != next || !s.Has(share.Bin(first)) || !s.Has(share.Bin(end-1)) || end < share.Bins && s.Has(share.Bin(end)) {
				t.Fatalf("%v has bins %d to %d, after %d", s, first, end, next)
			}
			next = end
			left, _ := share.New(2*part-1, 2*of)
			right, _ := share.New(2*part, 2*of)
			if !s.Contains(left) || !s.Contains(right) || left.Contains(s) || !s.Contains(share.None) || share.None.Contains(s) {
				t.Fatalf("%v does not split into %v and %v", s, left, right)
			}
		}
		if next != share.Bins {
			t.Fatalf("%d shares end at bin %d", of, next)
		}
	}
}

func TestKeysAimedAtOneShareScatterUnderAnotherSeed(t *testing.T) {
	quarter, _ := share.New(1, 4)
	var aimed, hit int
	for i := 0; aimed < 4000; i++ {
		if key := fmt.Append(nil, "user:", i); quarter.Stores(1, key) {
			if aimed++; quarter.Stores(0x9e3779b97f4a7c15, key) {
				hit++
			}
		}
	}
	if hit < 900 || hit > 1100 {
		t.Errorf("%d of %d keys fall in the same quarter", hit, aimed)
	}
}

// A script may name any key of its group, so no origin could supply them.
func TestGroupsAndPagesAreCommon(t *testing.T) {
	for _, prefix := range append([]string{share.PagePrefix}, roster.Groups...) {
		if key := []byte(prefix + "x"); share.IsSpread(key) || !share.None.Stores(1, key) {
			t.Errorf("%q is spread", key)
		}
	}
	if key := []byte("bul"); !share.IsSpread(key) || share.None.Stores(1, key) {
		t.Errorf("%q is common", key)
	}
}
