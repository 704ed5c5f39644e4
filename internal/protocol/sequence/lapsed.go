package sequence

// A read has lapsed if it meets a due key that no closing ends, as below feature level 4 (R33). Only the log can
// answer it. Among many keys with TTLs, more reads would lapse while it was away, and the queue would move by
// one of them for each write's time. So all the reads behind it go with it.

// maxLapsedTogether bounds the small replies that come back at once. Large ones count toward maxTogether as well.
const maxLapsedTogether = 8192

// lastToJoinLapsed returns the number of the last read that is to go through the log with the first, or zero.
func (q *Queue[C]) lastToJoinLapsed() (number uint64) {
	large := 0
	for i, c := range q.commands[:min(len(q.commands), maxLapsedTogether)] {
		p := c.place()
		if p.Kind == Known {
			continue
		}
		if p.Kind != Read || large == maxTogether {
			break
		}
		if q.MayBeLarge != nil && q.MayBeLarge(c) {
			large++
		}
		if i > 0 {
			number = p.number
		}
	}
	return number
}

// JoinsLapsed reports whether a read that is being started goes through the log because it, or one ahead of it, has lapsed.
func (q *Queue[C]) JoinsLapsed(c C) bool { return q.far.isLapsed && c.place().number <= q.far.through }
