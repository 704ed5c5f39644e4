package notify

import (
	"sort"

	"github.com/perchdb/perch/internal/data/notice"
)

// Edges learn a new position so many times while the history turns over once.
const marksPerHistory = 8

// A history keeps the latest messages, whether or not anybody has subscribed to them here.
// An edge that loses its node goes on from another node's history.
type history struct {
	limit int

	after    uint64 // it has every message after this position
	notices  []notice.Notice
	bytes    int
	unmarked int // bytes
}

// add reports whether edges should be told the position, before the one that they know is forgotten.
func (h *history) add(n *notice.Notice) (markIsDue bool) {
	kept := notice.Notice{Position: n.Position, Messages: n.Messages}
	h.notices = append(h.notices, kept)
	h.bytes += kept.Size()
	for h.bytes > h.limit {
		oldest := &h.notices[0]
		h.after = oldest.Position
		h.bytes -= oldest.Size()
		*oldest = notice.Notice{}
		h.notices = h.notices[1:]
	}
	h.unmarked += kept.Size()
	if h.unmarked < h.limit/marksPerHistory {
		return false
	}
	h.unmarked = 0
	return true
}

func (h *history) skipThrough(position uint64) { *h = history{limit: h.limit, after: position} }

// since returns the notices after a position, and whether those are all.
func (h *history) since(position uint64) (_ []notice.Notice, complete bool) {
	first := sort.Search(len(h.notices), func(i int) bool { return h.notices[i].Position > position })
	return h.notices[first:], position >= h.after
}
