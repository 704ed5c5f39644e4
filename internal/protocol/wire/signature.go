package wire

// A Secret belongs to one data folder, and never leaves it.
type Secret [32]byte

// inheritedMark begins the Secret of a folder that an earlier release has left. It is part of the format of a folder.
const inheritedMark = "upgraded"

// InheritedSecret returns the Secret for a folder that an earlier release has left, given random bytes that its copies can get too.
func InheritedSecret(random []byte) (s Secret) {
	copy(s[:], inheritedMark)
	copy(s[len(inheritedMark):], random)
	return s
}

// IsInherited reports whether the Secret's folder is older than signatures.
func (s Secret) IsInherited() bool { return string(s[:len(inheritedMark)]) == inheritedMark }

// An Archive has the digests of the milestones that a log no longer lists in its messages. A name is added, promoted
// and removed at most once, and names are bounded, so this is too. A node of 0.6 drops it, and it then begins anew.
type Archive struct {
	Since   Slot // of the first; zero if there is none
	Digests []uint64
}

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
// A node that serves also sends one with none to any peer of another log. Releases that ignore Stop.Undecided never do.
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

	// Undecided, if set, takes the place of all the rest. Both sides of that fork stop until an operator keeps one.
	Undecided *Fork `json:"undecided,omitempty"`
}

// A Fork names two logs that have parted, of which either may be the true one.
type Fork struct {
	Sides [2]uint64 `json:"sides"` // the digest of the first milestone that only one has, for each; sorted
	Round uint64    `json:"round"` // how often both were found to serve after an operator had kept one
}

// Settles reports whether an operator's choice in one Fork, which may be nil, holds for another.
func (f *Fork) Settles(other *Fork) bool {
	return f != nil && other != nil && f.Sides == other.Sides && f.Round >= other.Round
}

// Lane implements Body.
func (*Proof) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Stop) Lane() Lane { return ControlLane }
