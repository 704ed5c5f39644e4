package kv

import "github.com/perchdb/perch/internal/data/window"

// warmGroup is how many keys' memory is asked for together.
const warmGroup = 16

// A windowWarmth asks for the window's memory ahead of a batch's commands (R34). A key's place in the index
// is asked for two groups before the entry that it leads to. No result depends on this.
type windowWarmth struct {
	read []uint64 // the keys whose old values are needed, which may be in either half

	used, warmed int // about how many of the written keys have run, and how many are ready to
}

// noteRead takes the keys of a command that reads them, on receipt.
func (w *windowWarmth) noteRead(hashes ...uint64) {
	w.read = append(w.read, hashes[:min(len(hashes), warmGroup)]...)
}

// begin comes a few slots before the batch runs.
func (w *windowWarmth) begin(of *window.Window, written []uint64) {
	if of.IsOn() {
		of.WarmIndex(groupAt(written, 0), groupAt(w.read, 0))
		of.WarmIndex(groupAt(written, warmGroup), groupAt(w.read, warmGroup))
	}
}

// advance comes before each command.
func (w *windowWarmth) advance(of *window.Window, written []uint64) {
	if w.used+warmGroup/4 < w.warmed {
		return
	}
	of.WarmEntries(groupAt(written, w.warmed))
	of.WarmIndex(groupAt(written, w.warmed+2*warmGroup), groupAt(w.read, w.warmed+2*warmGroup))
	w.warmed += warmGroup
}

func groupAt(hashes []uint64, from int) []uint64 {
	return hashes[min(from, len(hashes)):min(from+warmGroup, len(hashes))]
}
