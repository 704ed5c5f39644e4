package sim

import "github.com/perchdb/perch/internal/protocol/once"

// socket stands in for package poll: it is all of a process's input from clients, with one
// byte for each write. A write arrives when it is sent, even at a process that is paused.
type socket struct {
	arrived  uint64
	reading  uint64 // the offset of the write that is being handled
	arrivals once.Arrivals
}

// arrive counts a write as arrived, and returns the work of reading it.
func (p *process) arrive(from source, do func(*process)) func(*process) {
	if from != fromWrites {
		return do
	}
	offset := p.socket.arrived
	p.socket.arrived++
	return func(p *process) {
		p.socket.reading = offset
		do(p)
	}
}

func (p *process) noteTick() { p.socket.arrivals.Note(p.machine.Tick(), p.socket.arrived) }

func (p *process) knownBeforeRead() once.Tick {
	return p.socket.arrivals.KnownBefore(p.socket.reading)
}
