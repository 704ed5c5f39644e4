package machine

// Room says how full a disk is.
type Room uint8

// The degrees, from the emptiest disk to the fullest.
const (
	Ample     Room = iota
	Scarce         // there is room only for writes that remove data
	Exhausted      // there is none for those either, since each adds to the stream
)

func (r Room) String() string { return [...]string{"ample", "scarce", "exhausted"}[r] }
