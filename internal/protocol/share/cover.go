package share

import (
	"math"
	"slices"
)

// Edges returns the bins at which the set of shares that have a bin can change, in order. The first is zero.
// So whatever holds for these bins holds for all.
func Edges(shares []Share) []Bin {
	edges := []Bin{0}
	for _, s := range shares {
		first, end := s.Bounds()
		edges = append(edges, Bin(first), Bin(end%Bins))
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// Copies returns how many of some shares have the least and the most stored bin within another.
func Copies(shares []Share, within Share) (fewest, most int) {
	fewest = math.MaxInt
	for _, bin := range Edges(append(slices.Clip(shares), within)) {
		if !within.Has(bin) {
			continue
		}
		n := 0
		for _, s := range shares {
			if s.Has(bin) {
				n++
			}
		}
		fewest, most = min(fewest, n), max(most, n)
	}
	return fewest, most
}

// Lacking returns the shares to add to some, so that each bin has so many copies. They are of the sizes in like.
// It prefers large shares of which every bin is short. With 1/3 and 3/6, one copy lacks 3/3 and 4/6.
func Lacking(shares, like []Share, copies int) (lacking []Share) {
	cuts := cutsLike(like)
	for _, cut := range cuts {
		for _, most := Copies(slices.Concat(shares, lacking), cut); most < copies; most++ {
			lacking = append(lacking, cut)
		}
	}
	for _, cut := range slices.Backward(cuts) {
		for fewest, _ := Copies(slices.Concat(shares, lacking), cut); fewest < copies; fewest++ {
			lacking = append(lacking, cut)
		}
	}
	return lacking
}

// cutsLike returns all the shares that are of a size in like, the largest first.
func cutsLike(like []Share) (all []Share) {
	var sizes []uint16
	for _, s := range like {
		if s.Part > 0 {
			sizes = append(sizes, s.Of)
		}
	}
	if sizes == nil {
		return []Share{Whole}
	}
	for _, of := range slices.Compact(slices.Sorted(slices.Values(sizes))) {
		for i := range of {
			all = append(all, Share{i + 1, of})
		}
	}
	return all
}
