package wire

// Findings are what a node has found out about its own data by comparing it with its peers' (R21).
// They are saved with its folder, so that a restart does not make it trust that data again.
type Findings struct {
	Disputes []Dispute `json:"disputes,omitempty"`
	Stop     *Stop     `json:"stop,omitempty"`
	Kept     *Fork     `json:"kept,omitempty"` // the last in which an operator has kept this node's side
}

// A Dispute says that a voter's result differed from this node's at a slot, and that no majority
// has sided with either of them since.
type Dispute struct {
	Voter NodeID `json:"voter"`
	Slot  Slot   `json:"slot"`

	// ByAudit says that only an audit showed the difference, so only another audit can end it.
	ByAudit bool `json:"by_audit,omitempty"`
}
