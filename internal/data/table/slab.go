package table

import (
	"math/bits"
	"slices"
)

const (
	granule   = 8 // records start at multiples of this
	maxRecord = headerSize + MaxKeySize + piecesSize + pieceSize
)

// classSizes lists the sizes that records are rounded up to, and classIndex maps
// a size in granules to its class. Small records lose less than a granule;
// larger ones are rounded by a sixteenth at most, and then to an even share of
// their page.
var classSizes, classIndex = makeClasses()

func makeClasses() (sizes []int, index []uint8) {
	for size := granule; len(index)*granule < maxRecord+granule; size += max(granule, 1<<bits.Len(uint(size))/32) {
		size = pageSize / (pageSize / size) / granule * granule
		for len(index)*granule <= size {
			index = append(index, uint8(len(sizes)))
		}
		sizes = append(sizes, size)
	}
	return sizes, index
}

func classOf(size int) int { return int(classIndex[uint(size+granule-1)/granule]) }

// A slab is an array of the records of one class, laid over pages. Its last record
// moves into the place of one that is removed. So every page but the last is full,
// and there is never garbage to collect or a page that a few survivors keep from
// another class.
//
// A move costs several cache misses, and where values change their size a place is
// soon wanted again. So a few places are left as holes for the next records.
type slab struct {
	count   int     // of places, holes included
	last    address // of the last place
	size    int     // of one record
	perPage int
	pages   []page // just enough for count records

	holeCount int
	holes     [maxHoles + 1]address
}

const (
	maxHoles       = 15
	recordsPerHole = 64 // at least, so that holes keep no page from an emptied slab
)

// newSlabs returns one for each class of entries, and a last one for pieces, which no hand passes.
func newSlabs() []slab {
	slabs := make([]slab, len(classSizes)+1)
	for i, size := range append(slices.Clone(classSizes), pieceRecord) {
		slabs[i] = slab{size: size, perPage: pageSize / size}
	}
	return slabs
}

func (s *slab) address(i int) address {
	return s.pages[i/s.perPage].address() + address(i%s.perPage*s.size)
}

// place makes room for one more record.
func (s *slab) place(a *arena) (address, error) {
	switch {
	case s.holeCount > 0:
		s.holeCount--
		return s.holes[s.holeCount], nil
	case s.count < len(s.pages)*s.perPage:
		s.last += address(s.size)
	default:
		p, err := a.alloc()
		if err != nil {
			return 0, err
		}
		s.pages, s.last = append(s.pages, p), p.address()
	}
	s.count++
	return s.last, nil
}

func (s *slab) addHole(at address) { s.holes[s.holeCount], s.holeCount = at, s.holeCount+1 }

func (s *slab) hasTooManyHoles() bool { return s.holeCount > min(maxHoles, s.count/recordsPerHole) }

// takeHole returns a hole to be filled from the last place: that place itself, if it is one.
func (s *slab) takeHole() address {
	i := max(slices.Index(s.holes[:s.holeCount], s.last), 0)
	taken := s.holes[i]
	s.holeCount--
	s.holes[i] = s.holes[s.holeCount]
	return taken
}

// pop forgets the last place.
func (s *slab) pop(a *arena) {
	s.count--
	s.last -= address(s.size)
	if s.count > (len(s.pages)-1)*s.perPage {
		return
	}
	a.free(pop(&s.pages))
	if s.count > 0 {
		s.last = s.address(s.count - 1)
	}
}
