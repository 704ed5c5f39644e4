package outbox

// A queue holds replies that wait for their socket, and remembers which of them may be shortened. The zero value is empty.
type queue struct {
	parts []part
	bytes int
}

type part struct {
	bytes  []byte
	isRead bool
}

// Len returns how many bytes there are.
func (q *queue) Len() int { return q.bytes }

// Add keeps bytes that must be sent as they are.
func (q *queue) Add(bytes []byte) { q.add(part{bytes: bytes}) }

// AddRead keeps the whole reply to a read.
func (q *queue) AddRead(reply []byte) { q.add(part{reply, true}) }

func (q *queue) add(p part) {
	if len(p.bytes) > 0 {
		q.parts = append(q.parts, p)
		q.bytes += len(p.bytes)
	}
}

// Take returns the first parts, as many as fit in so many bytes, but at least one. The queue must not be empty.
func (q *queue) Take(limit int) []byte {
	count, size := 1, len(q.parts[0].bytes)
	for ; count < len(q.parts) && size+len(q.parts[count].bytes) <= limit; count++ {
		size += len(q.parts[count].bytes)
	}
	batch := q.parts[0].bytes
	if count > 1 {
		batch = make([]byte, 0, size)
		for _, p := range q.parts[:count] {
			batch = append(batch, p.bytes...)
		}
	}
	clear(q.parts[:count])
	q.parts, q.bytes = q.parts[count:], q.bytes-size
	if q.bytes == 0 {
		q.parts = nil
	}
	return batch
}

// Shorten puts an error in place of each read's reply, and returns how many bytes that has saved.
// It tells note of each: where that now begins, and what it has saved.
func (q *queue) Shorten(failure []byte, note func(offset, saved int)) (saved int) {
	offset := 0
	for i, p := range q.parts {
		if p.isRead {
			note(offset, len(p.bytes)-len(failure))
			saved += len(p.bytes) - len(failure)
			q.parts[i] = part{bytes: failure}
		}
		offset += len(q.parts[i].bytes)
	}
	q.bytes -= saved
	return saved
}
