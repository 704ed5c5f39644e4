package wire

import "time"

// A Notice is what an origin says of a write before it asks the leader to order it (R30).
type Notice struct {
	Number uint64 // counts the notices of one incarnation, from 1; it is not the write's Seq
	Author Author // of the origin's ballot at the time
	After  Slot   // the last that the origin had seen chosen

	// These are as in an Entry, and say until when reads may ignore the notice.
	StopTime   time.Duration
	ClockBound time.Duration
	TrueTime   bool
}

// Notices tells every node which keys some of the sender's next writes will change.
type Notices struct {
	Writes []Announced
}

// Announced is a notice and the keys of its write.
type Announced struct {
	Notice
	Keys [][]byte // none for a closing
}

// Closes returns the latest time that the write may close, in milliseconds, or zero if it is no closing (R33).
func (a *Announced) Closes() int64 {
	if len(a.Keys) > 0 {
		return 0
	}
	return a.StopTime.Milliseconds()
}

// A NoticeRun is some consecutive notices of one origin. A node that reports it has taken them all.
type NoticeRun struct {
	Origin        Incarnation
	From, Through uint64
}

// Lane implements Body.
func (*Notices) Lane() Lane { return LogLane }

func (n *Notices) weight() (weight int) {
	const overhead = 24
	for i := range n.Writes {
		weight += CommandSize(0)
		for _, key := range n.Writes[i].Keys {
			weight += overhead + len(key)
		}
	}
	return weight
}

// HasNoticed reports whether the reporter has taken one of an origin's notices.
func (r *Report) HasNoticed(origin Incarnation, number uint64) bool {
	for _, run := range r.Noticed {
		if run.Origin == origin {
			return run.From <= number && number <= run.Through
		}
	}
	return false
}
