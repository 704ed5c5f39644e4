package machine

import "bytes"

// A Gap is the keys in [From, To).
type Gap struct{ From, To []byte }

// A Skipper is a Scanner that can pass over many keys without reading them.
type Skipper interface {
	ScanAround(from []byte, gap Gap, visit func(key, value []byte) bool)
}

// ScanAround is a Scan of Data from a key on, less a gap. Both sides of the gap are as of one checkpoint.
func ScanAround(state Scanner, from []byte, gap Gap, visit func(key, value []byte) bool) {
	if skipper, ok := state.(Skipper); ok {
		skipper.ScanAround(from, gap, visit)
		return
	}
	state.Scan(Data, from, nil, func(key, value []byte) bool {
		isInGap := bytes.Compare(key, gap.From) >= 0 && bytes.Compare(key, gap.To) < 0
		return isInGap || visit(key, value)
	})
}
