package relay

import "slices"

// In an outage, commands that have been given up gather behind an overdue write. A node needs them only
// to end up with the transaction that the client expects, and a few will do for that.

const (
	// They are shed once that saves so many bytes, with commandSize for each beside its Wire.
	maxSettledBytes = 256 << 10
	commandSize     = 1 << 10
)

func (r *Relay) shed() {
	first := len(r.queue)
	for first > 0 && !r.mayTakeEffect(first-1) {
		first--
	}
	end := first
	for end < len(r.queue) && r.queue[end].done {
		end++
	}
	if first == 0 || end == first || !r.queue[first-1].done { // A move would only delay a write that is still awaited.
		return
	}
	needed := gistOf(r.queue[first:end])
	if sizeOf(r.queue[first:end])-sizeOf(needed) < maxSettledBytes {
		return
	}
	if r.line.sent > first {
		r.move(true)
	}
	for _, c := range r.queue[first:end] {
		c.Number.Release()
	}
	r.queue = slices.Replace(r.queue, first, end, needed...)
}

// gistOf takes commands that follow a write, and so begin outside MULTI.
func gistOf(settled []*Command) []*Command {
	var silent, reset, watch, multi []*Command
	stepBytes := 0
	for _, c := range settled {
		switch c.Kind {
		case Keyless:
			if slices.Equal(c.Wire, wireSilent) {
				silent = []*Command{c}
			}
		case Watch:
			watch = []*Command{c}
		case Unwatch:
			reset, watch = []*Command{c}, nil
		case Multi:
			multi, stepBytes = []*Command{c}, 0
		case Step:
			if stepBytes <= maxStepBytes { // The transaction is spoiled by then.
				multi = append(multi, c)
				stepBytes += len(c.Wire)
			}
		case Discard, ExecRead:
			reset, watch, multi = []*Command{multi[0], c}, nil, nil
		}
	}
	return slices.Concat(silent, reset, watch, multi)
}

func sizeOf(commands []*Command) (bytes int) {
	for _, c := range commands {
		bytes += commandSize + len(c.Wire)
	}
	return bytes
}
