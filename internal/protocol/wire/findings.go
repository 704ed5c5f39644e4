package wire

// Findings are what a node has found out about its own data by comparing it with its peers' (R21).
// They are saved with its folder, so that a restart does not make it trust that data again.
type Findings struct {
	Disputes []Dispute `json:"disputes,omitempty"`
	Stop     *Stop     `json:"stop,omitempty"`
	Kept     *Fork     `json:"kept,omitempty"` // the last in which an operator has kept this node's side
	Restarts []Restart `json:"restarts,omitempty"`
	Commit   *Commit   `json:"commit,omitempty"`
}

// A Commit is what a founder remembers of the last recovery that it has committed, which may never start (R14). It is never changed.
type Commit struct {
	Attempt  Era      `json:"attempt"`
	Last     Slot     `json:"last"`     // before its opening
	End      Slot     `json:"end"`      // of its opening
	Starters []NodeID `json:"starters"` // the voters among its founders

	// Ranks are the ballots at which it found the slots that it took over, in log order.
	Ranks []Rank `json:"ranks,omitempty"`
}

// A Rank is for the slots after those of the one before.
type Rank struct {
	Last   Slot   `json:"last"`
	Ballot Ballot `json:"ballot"`
}

// A Restart is one from disks (R14), which some reader could yet show to have lost chosen slots. It is never changed in place.
type Restart struct {
	Era     Era      `json:"era"`
	Base    Slot     `json:"base"`    // the last slot that was known to be chosen before it
	Slot    Slot     `json:"slot"`    // the first that it wrote itself
	Voters  []NodeID `json:"voters"`  // at that slot
	Unheard []NodeID `json:"unheard"` // the readers of that day that have not been seen to have that slot
}

// A Dispute says that a voter's result differed from this node's at a slot, and that no majority
// has sided with either of them since.
type Dispute struct {
	Voter NodeID `json:"voter"`
	Slot  Slot   `json:"slot"`

	// ByAudit says that only an audit showed the difference, so only another audit can end it.
	ByAudit bool `json:"by_audit,omitempty"`
}
