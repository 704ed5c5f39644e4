package machine

import "bytes"

// A Gap is the keys in [From, To).
type Gap struct {
	From, To []byte

	// Stamp, if set, is a key of Records. Before any other key, the scan then visits that one, with a nil value if it is absent.
	Stamp []byte
}

// A Skipper is a Scanner that can pass over many keys without reading them.
type Skipper interface {
	ScanAround(from []byte, gap Gap, visit func(key, value []byte) bool)
}

// ScanAround is a Scan of Data from a key on, less a gap. Both sides of the gap, and its Stamp, are as of one checkpoint.
func ScanAround(state Scanner, from []byte, gap Gap, visit func(key, value []byte) bool) {
	if skipper, ok := state.(Skipper); ok {
		skipper.ScanAround(from, gap, visit)
		return
	}
	var stamp []byte
	owesStamp := gap.Stamp != nil
	if owesStamp {
		stamp = recordIn(state, gap.Stamp)
	}
	state.Scan(Data, from, nil, func(key, value []byte) bool {
		if owesStamp { // Only now does the scan have the state's lock, if that has one.
			if owesStamp = false; !visit(gap.Stamp, stamp) {
				return false
			}
		}
		isInGap := bytes.Compare(key, gap.From) >= 0 && bytes.Compare(key, gap.To) < 0
		return isInGap || visit(key, value)
	})
}

func recordIn(state Scanner, key []byte) (record []byte) {
	state.Scan(Records, key, append(bytes.Clone(key), 0), func(_, value []byte) bool {
		record = bytes.Clone(value)
		return false
	})
	return record
}
