package wire

import "sync/atomic"

// MinPacked is the size from which a command is worth compressing.
const MinPacked = 256

// A Packing keeps a command's compressed form, for all the copies of its write. A batch crosses a link to each node,
// so it is compressed once, by its origin. A node that passes it on, or saves it, finds it here as it came.
//
// It is no part of what a write means. Any goroutine may use it, and a nil Packing keeps nothing.
type Packing struct{ form atomic.Pointer[packedForm] }

type packedForm struct{ command, data []byte }

// KeepPacking gives the write a Packing, if it lacks one and could use it.
func (w *Write) KeepPacking() {
	if w.Packing == nil && len(w.Command) >= MinPacked {
		w.Packing = new(Packing)
	}
}

// Of returns what Keep was last given for a command. Commands never change, so the same memory is the same command.
func (p *Packing) Of(command []byte) (data []byte, isKnown bool) {
	if p == nil {
		return nil, false
	}
	form := p.form.Load()
	if form == nil || len(form.command) != len(command) || &form.command[0] != &command[0] {
		return nil, false
	}
	return form.data, true
}

// Keep takes the compressed form of a command that is not empty, or nil if it is not worth having one.
func (p *Packing) Keep(command, data []byte) {
	if p != nil {
		p.form.Store(&packedForm{command, data})
	}
}
