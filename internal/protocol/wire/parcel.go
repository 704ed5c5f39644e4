package wire

// A Digest is the SHA-256 of some bytes.
type Digest [32]byte

// An Omission says that one of a message's commands lacks its end, which the receiver already has. See package parcel.
type Omission struct {
	Index  uint32 // among the message's writes or entries
	Digest Digest // of the bytes that are left out
}

// Parcel carries the end of a large command ahead of the log.
type Parcel struct{ Body []byte }

// ParcelHeld says that its sender has a parcel.
type ParcelHeld struct{ Digest Digest }

// Lane implements Body.
func (*Parcel) Lane() Lane { return ReadLane }

// Lane implements Body.
func (*ParcelHeld) Lane() Lane { return ControlLane }
