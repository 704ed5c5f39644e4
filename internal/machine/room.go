package machine

// Room says how full a disk is.
type Room uint8

// The degrees, from the emptiest disk to the fullest.
const (
	Ample     Room = iota
	Scarce         // there is no room for writes that add data
	Low            // what is left is kept for the deletions that clients ask for
	Exhausted      // there is none for those either, since each adds to the stream
)

func (r Room) String() string { return [...]string{"ample", "scarce", "low", "exhausted"}[r] }
