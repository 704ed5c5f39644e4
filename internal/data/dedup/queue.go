package dedup

const blockSize = 16 << 10

// A position counts the bytes that were ever added to a queue.
type position uint64

// A queue is bytes that are added at one end and dropped from the other. They lie in blocks of one
// size, and may run on from one into the next. So nothing is ever moved, and no room is wasted.
type queue struct {
	blocks     []*[blockSize]byte // the first has head
	head, tail position
	joined     []byte // scratch
}

func (q *queue) push(b []byte) {
	for len(b) > 0 {
		last := int(q.tail/blockSize - q.head/blockSize)
		if last == len(q.blocks) {
			q.blocks = append(q.blocks, new([blockSize]byte))
		}
		n := copy(q.blocks[last][q.tail%blockSize:], b)
		q.tail += position(n)
		b = b[n:]
	}
}

// room returns what is left of the last block.
func (q *queue) room() []byte {
	if len(q.blocks) == 0 || q.tail%blockSize == 0 {
		return nil
	}
	return q.blocks[len(q.blocks)-1][q.tail%blockSize:]
}

// from returns the rest of the block that has a position.
func (q *queue) from(p position) []byte {
	return q.blocks[p/blockSize-q.head/blockSize][p%blockSize:]
}

// read returns bytes that are valid until the next read.
func (q *queue) read(p position, size int) []byte {
	if size == 0 {
		return nil
	}
	if b := q.from(p); size <= len(b) {
		return b[:size:size]
	}
	joined := q.joined[:0]
	for len(joined) < size {
		b := q.from(p + position(len(joined)))
		joined = append(joined, b[:min(len(b), size-len(joined))]...)
	}
	if size <= blockSize {
		q.joined = joined
	}
	return joined
}

func (q *queue) dropBefore(p position) {
	dropped := int(p/blockSize - q.head/blockSize)
	if p == q.tail {
		dropped = len(q.blocks)
	}
	clear(q.blocks[:dropped])
	q.blocks = q.blocks[dropped:]
	q.head = p
}
