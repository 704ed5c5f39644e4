package recovery

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A founder fetches the log in bursts, and has no deadline. On a narrow link a burst may be on its way for
// minutes, and a second copy would only queue behind it. So a request that is repeated brings no entries, only
// the page that ends a burst. That shares their lane: once it comes, whatever is missing was lost.
//
//	founder   Fetch 1    Fetch 1 again                            Fetch 2
//	source        page page end     end
//	arrives                              page page end   end
const (
	pageBytes = 256 << 10

	// A burst doubles from one page to this size while none is lost. The source reads it within one flush.
	maxBurstBytes = 4 << 20

	repeatInterval = 250 * time.Millisecond
)

// A fetcher is the founder's end of that.
type fetcher struct {
	burst    uint64 // numbers the requests, but for repeats
	bytes    int
	open     bool // the last burst has not ended
	after    wire.Slot
	repeatAt awake.Time
	heardAt  awake.Time // when a page last came, or the first was asked for
}

// request returns what to send now for the slots in (after, through], or nil.
func (f *fetcher) request(now awake.Time, after, through wire.Slot) *wire.Fetch {
	isProgress := after != f.after
	if now < f.repeatAt && (f.open || !isProgress) {
		return nil
	}
	if !f.open {
		f.heardAt = now
		f.burst++
		f.open = true
		f.after = after
		f.bytes = min(2*f.bytes, maxBurstBytes)
		if !isProgress || f.bytes == 0 {
			f.bytes = pageBytes
		}
	}
	f.repeatAt = now.Add(repeatInterval)
	return &wire.Fetch{Burst: f.burst, After: after, Through: through, Bytes: uint32(f.bytes)}
}

// hear reports whether a page ends the burst that is open.
func (f *fetcher) hear(page *wire.Page, now awake.Time) bool {
	f.heardAt = now
	if !f.open || page.Ends != f.burst {
		return false
	}
	f.open = false
	return true
}

// A server is the source's end. It holds the last burst that each founder was sent.
type server map[wire.NodeID]uint64

func (s *server) answer(to wire.NodeID, request *wire.Fetch, read func(after, through wire.Slot, bytes int) []wire.Entry) (pages []*wire.Page) {
	end := &wire.Page{Attempt: request.Attempt, Ends: request.Burst}
	if request.Burst <= (*s)[to] {
		return []*wire.Page{end}
	}
	if *s == nil {
		*s = server{}
	}
	(*s)[to] = request.Burst

	after := request.After
	for left := min(int(request.Bytes), maxBurstBytes); left > 0 && after < request.Through; {
		entries := read(after, request.Through, pageBytes)
		if len(entries) == 0 {
			end.Trimmed = true
			break
		}
		pages = append(pages, &wire.Page{Attempt: request.Attempt, Entries: entries})
		after += wire.Slot(len(entries))
		for i := range entries {
			left -= entries[i].Size()
		}
	}
	return append(pages, end)
}
