package wire

// ParcelName names a parcel for good.
type ParcelName struct {
	Origin Incarnation
	Number uint64
}

// Parcel carries the bulk of a large command ahead of the log: see package parcel.
type Parcel struct {
	Name ParcelName
	Body []byte
}

// ParcelHeld says that its sender has a parcel.
type ParcelHeld struct{ Name ParcelName }

// An Omission says that one of a message's commands lacks its end, which is a parcel's body.
type Omission struct {
	Index  int // among the message's writes or entries
	Parcel ParcelName
}

// Lane implements Body.
func (*Parcel) Lane() Lane { return ReadLane }

// Lane implements Body.
func (*ParcelHeld) Lane() Lane { return ControlLane }
