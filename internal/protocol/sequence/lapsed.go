package sequence

// A read has lapsed if it meets a due key that no closing ends, as below feature level 4 (R33). Only the log can
// answer it. Among many keys with TTLs, more reads would lapse while it was away, and the queue would move by
// one of them for each write's time. So all the reads behind it go with it.

// lastToJoinLapsed returns the number of the last read that is to go through the log with the first, or zero.
func (q *Queue[C]) lastToJoinLapsed() (number uint64) {
	for p := range q.together() {
		if p.Kind != Read && p.Kind != Known {
			break
		}
		if p.Kind == Read && p != q.commands[0].place() {
			number = p.number
		}
	}
	return number
}
