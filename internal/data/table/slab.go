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
// soon wanted again. So a few places are left as holes for the next records. Each hole names the next.
//
// Such a write touches two slabs, so each keeps to one cache line.
type slab struct {
	last      address // of the last place
	firstHole address // the newest, if it has any
	pages     []page  // just enough for count records

	count     int    // of places, holes included
	size      uint16 // of one record
	perPage   uint16
	holeCount uint16

	_ [8]byte // The allocator may put so much before an array of slabs.
}

const (
	maxHoles       = 15
	recordsPerHole = 64 // at least, so that holes keep no page from an emptied slab
)

// newSlabs returns one for each class of entries, and a last one for pieces, which no hand passes.
func newSlabs() []slab {
	slabs := make([]slab, len(classSizes)+1)
	for i, size := range append(slices.Clone(classSizes), pieceRecord) {
		slabs[i] = slab{size: uint16(size), perPage: uint16(pageSize / size)}
	}
	return slabs
}

func (s *slab) address(i int) address {
	perPage := int(s.perPage)
	return s.pages[i/perPage].address() + address(i%perPage)*address(s.size)
}

// place makes room for one more record.
func (s *slab) place(a *arena) (address, error) {
	switch {
	case s.holeCount > 0:
		return s.takeFirstHole(a), nil
	case s.count < len(s.pages)*int(s.perPage):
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

func (s *slab) addHole(a *arena, at address) {
	record(a.mem[at:]).makeHole(s.firstHole)
	s.firstHole = at
	s.holeCount++
}

func (s *slab) hasTooManyHoles() bool {
	return int(s.holeCount) > min(maxHoles, s.count/recordsPerHole)
}

func (s *slab) takeFirstHole(a *arena) address {
	taken := s.firstHole
	s.firstHole = record(a.mem[taken:]).nextHole()
	s.holeCount--
	return taken
}

// takeHole returns a hole to be filled from the last place: that place itself, if it is one.
func (s *slab) takeHole(a *arena) address {
	last := record(a.mem[s.last:])
	if s.last == s.firstHole || !last.header().isHole() {
		return s.takeFirstHole(a)
	}
	before := record(a.mem[s.firstHole:])
	for before.nextHole() != s.last {
		before = a.mem[before.nextHole():]
	}
	before.makeHole(last.nextHole())
	s.holeCount--
	return s.last
}

// pop forgets the last place.
func (s *slab) pop(a *arena) {
	s.count--
	s.last -= address(s.size)
	if s.count > (len(s.pages)-1)*int(s.perPage) {
		return
	}
	a.free(pop(&s.pages))
	if s.count > 0 {
		s.last = s.address(s.count - 1)
	}
}
