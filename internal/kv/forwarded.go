package kv

import (
	"sync"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/resp"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// forwardedRoom is how many bytes of values a peer's read may take, unless it is a large one.
	forwardedRoom = 64 << 10

	// All of a peer's other reads wait meanwhile, so one with more keys than this may not use
	// the disk. Through the log, its keys are loaded a few at a time.
	maxForwardedDiskKeys = 16
)

// A PeerReader runs the reads that other nodes forward. Any goroutine may use it.
type PeerReader struct {
	memory  Memory
	readers sync.Pool
}

// NewPeerReader returns a reader of a state. memory is nil if all of that is in memory.
func NewPeerReader(state replica.State, memory Memory, clock func() wire.Time) *PeerReader {
	p := &PeerReader{memory: memory}
	p.readers.New = func() any { return NewReader(state, clock) }
	return p
}

// Parse is a forward.Config's Parse. It takes the result of Encode.
func (p *PeerReader) Parse(encoded []byte, large bool) (forward.Lookup, bool) {
	command, args := decodeRead(encoded)
	if command == nil {
		return forward.Lookup{}, false
	}
	keys := command.Keys.Of(args)
	hashes := make([]uint64, len(keys))
	for i, key := range keys {
		hashes[i] = gate.Hash(key)
	}
	run := func() ([]byte, bool) {
		reader := p.readers.Get().(*Reader)
		if large {
			reader.Confine(0) // and its buffers are not kept
		} else {
			reader.Confine(forwardedRoom)
			defer p.readers.Put(reader)
		}
		reader.KeepTo(nil)
		if len(keys) > maxForwardedDiskKeys {
			reader.KeepTo(p.memory)
		}
		reply := reader.Read(make([]byte, 0, 128), resp.V3, command, args, hashes)
		return reply, !reader.Cramped()
	}
	return forward.Lookup{Keys: keys, Hashes: hashes, Run: run}, len(keys) > 0
}

// decodeRead returns nil for anything but a Read command.
func decodeRead(encoded []byte) (*Command, [][]byte) {
	switch {
	case len(encoded) > 0 && encoded[0] == formClient:
		encoded = encoded[1:]
	case len(encoded) > numberSize && encoded[0] == formTied:
		encoded = encoded[numberSize:]
	default:
		return nil, nil
	}
	var b body
	if !b.parse(encoded) {
		return nil, nil
	}
	command, err := Resolve(b.args)
	if err != nil || command.Kind != Read {
		return nil, nil
	}
	return command, b.args
}
