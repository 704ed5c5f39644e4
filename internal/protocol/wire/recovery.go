package wire

// Fetch asks another founder of a recovery for a burst of its log, from the slots in (After, Through] (R14).
type Fetch struct {
	Attempt Era
	Burst   uint64 // the same in a repeat
	After   Slot
	Through Slot
	Bytes   uint32
}

// Page is a part of the answer to a Fetch.
type Page struct {
	Attempt Era
	Entries []Entry

	// Ends, unless zero, is the burst that has no more pages. Trimmed says that it stopped at a slot which is gone.
	Ends    uint64
	Trimmed bool
}

// Lane implements Body.
func (*Fetch) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Page) Lane() Lane { return LogLane }
