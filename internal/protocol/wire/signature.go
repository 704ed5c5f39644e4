package wire

// A Secret is drawn for each data folder, and never leaves it.
type Secret [32]byte

// A MAC is the start of an HMAC under a Secret.
type MAC [16]byte

// A Signature says that a voter's folder has had a log through a change of members: see package signature (R21).
type Signature struct {
	Node NodeID `json:"node"`
	Key  uint64 `json:"key"` // names the folder

	Era     Era    `json:"era"`
	Version uint64 `json:"version"` // of the members
	Slot    Slot   `json:"slot"`    // of the change
	Digest  uint64 `json:"digest"`  // of that milestone

	MAC MAC `json:"mac"`
}

// Proof shows a node its own signatures, which its log may lack.
type Proof struct {
	Signatures []Signature

	// Serves says that the sender holds a lease, although the receiver has just told it that it has joined.
	Serves bool

	Voters []NodeID // of the sender's log
}

// A Stop says that a log must never serve again: any that has Digest at Slot. A node that has stopped sends nothing else.
type Stop struct {
	Slot   Slot   `json:"slot"`
	Digest uint64 `json:"digest"`

	// Signature, if there is one, is what that log lacks.
	Signature *Signature `json:"signature,omitempty"`
}

// Lane implements Body.
func (*Proof) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Stop) Lane() Lane { return ControlLane }
