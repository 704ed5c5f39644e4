package kv

// warmGroup is how many keys' memory is asked for together.
const warmGroup = 16

// A batchWarmth asks for the memory of the deadlines' filter and of the window (R34) ahead of a batch's commands. A key's place in the window's index
// is asked for two groups before the entry that it leads to. No result depends on this.
type batchWarmth struct {
	read []uint64 // the keys whose old values are needed, which may be in either half

	used, warmed int // about how many of the written keys have run, and how many are ready to
}

// noteRead takes the keys of a command that reads them, on receipt.
func (w *batchWarmth) noteRead(hashes ...uint64) {
	w.read = append(w.read, hashes[:min(len(hashes), warmGroup)]...)
}

// begin comes a few slots before the batch runs.
func (w *batchWarmth) begin(m *Machine, written []uint64) {
	m.deadlines.keys.warm(groupAt(written, 0))
	if of := &m.window; of.IsOn() {
		of.WarmIndex(groupAt(written, 0), groupAt(w.read, 0))
		of.WarmIndex(groupAt(written, warmGroup), groupAt(w.read, warmGroup))
	}
}

// advance comes before each command.
func (w *batchWarmth) advance(m *Machine, written []uint64) {
	if w.used+warmGroup/4 >= w.warmed {
		w.warmNext(m, written)
	}
}

func (w *batchWarmth) warmNext(m *Machine, written []uint64) {
	m.deadlines.keys.warm(groupAt(written, w.warmed+warmGroup))
	if of := &m.window; of.IsOn() {
		of.WarmEntries(groupAt(written, w.warmed), groupAt(w.read, w.warmed))
		of.WarmIndex(groupAt(written, w.warmed+2*warmGroup), groupAt(w.read, w.warmed+2*warmGroup))
	}
	w.warmed += warmGroup
}

func groupAt(hashes []uint64, from int) []uint64 {
	return hashes[min(from, len(hashes)):min(from+warmGroup, len(hashes))]
}
