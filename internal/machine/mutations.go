package machine

import (
	"slices"
	"sync"
)

// A busy node saves thousands of mutations at a time. Their slices would be a third of its garbage.
var spareMutations sync.Pool

// NewMutations returns an empty slice for a Save, with room for so many.
func NewMutations(count int) []Mutation {
	if spare, ok := spareMutations.Get().(*[]Mutation); ok {
		return slices.Grow(*spare, count)
	}
	return make([]Mutation, 0, count)
}

// RecycleMutations lets NewMutations return a slice again. Nothing may refer to it any more.
func RecycleMutations(saved []Mutation) {
	const maxSlack = 4 // Saves that wait for a slow disk are weighed by their length.
	if len(saved) > 0 && cap(saved) <= maxSlack*len(saved) {
		clear(saved)
		spareMutations.Put(new(saved[:0]))
	}
}
