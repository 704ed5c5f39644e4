package transport

import (
	"sync"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A way says what carries a lane's messages.
type way int32

const (
	byTCP way = iota
	byUDP
	byBoth // UDP is overdue
)

// An outbox holds the messages of one lane to one peer, and numbers them.
//
// TCP and UDP each take them in order, from a place of their own. While UDP is in use, a message
// stays until the peer has acknowledged it. So TCP can at any time take over all that UDP may have
// lost, and the numbers let a merger drop what arrives twice.
//
//	first         tcp         udp
//	  ▼            ▼           ▼
//	  [ sent twice | in flight | waiting ]
type outbox struct {
	limit int // on the weight that is waiting

	mu      sync.Mutex
	way     way
	letters []letter
	weight  int // of all messages, ever

	first    uint64 // the number of letters[0]
	tcp, udp uint64 // what each takes next; never below first

	// No message below entrusted will be sent again. Those that have not arrived depend on the present connection.
	entrusted uint64

	// The last message that arrived over UDP was the one before this.
	acknowledged uint64
}

type letter struct {
	message      *wire.Message
	weightBefore int
}

// add reports whether there was room, and which way the message will go.
func (o *outbox) add(m *wire.Message) (_ way, ok bool) {
	weight := m.Weight()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.weight-o.weightBefore(o.udp) >= o.limit {
		return o.way, false
	}
	o.letters = append(o.letters, letter{m, o.weight})
	o.weight += weight
	return o.way, true
}

// waiting returns the weight that counts toward the limit.
func (o *outbox) waiting() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.weight - o.weightBefore(o.udp)
}

func (o *outbox) end() uint64 { return o.first + uint64(len(o.letters)) }

func (o *outbox) weightBefore(number uint64) int {
	if number == o.end() {
		return o.weight
	}
	return o.letters[number-o.first].weightBefore
}

// A batch is messages with consecutive numbers. One that is nil is left out.
type batch struct {
	first    uint64
	messages []*wire.Message
	weight   int
}

func (b *batch) end() uint64 { return b.first + uint64(len(b.messages)) }

// reset empties the batch, and keeps its memory.
func (b *batch) reset() {
	clear(b.messages)
	*b = batch{messages: b.messages[:0]}
}

func (o *outbox) fill(b *batch, from uint64) {
	b.first = from
	for b.end() < o.end() && b.weight < writeBatch {
		b.messages = append(b.messages, o.letters[b.end()-o.first].message)
		b.weight = o.weightBefore(b.end()) - o.weightBefore(from)
	}
}

// takeForTCP fills an empty batch. It takes what UDP is carrying well only if copies are wanted, and then says so.
func (o *outbox) takeForTCP(b *batch, wantsCopies bool) (areCopies bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.way == byUDP && !wantsCopies {
		return false
	}
	o.fill(b, o.tcp)
	o.tcp = b.end()
	if o.way == byTCP {
		o.entrust(o.tcp)
	}
	return o.way == byUDP
}

// takeForUDP fills an empty batch.
func (o *outbox) takeForUDP(b *batch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.way != byTCP {
		o.fill(b, o.udp)
		o.udp = b.end()
	}
}

func (o *outbox) waitsForUDP() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.way != byTCP && o.udp < o.end()
}

func (o *outbox) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.letters) == 0
}

// acknowledge is told that UDP has delivered all that it took below a number.
func (o *outbox) acknowledge(end uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.acknowledged = end
	o.forget(end)
}

func (o *outbox) lastAcknowledged() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.acknowledged
}

func (o *outbox) setWay(w way) (isChange bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	isChange, o.way = w != o.way, w
	if w == byTCP {
		o.entrust(o.tcp)
		o.udp = o.first
	}
	return isChange
}

// reconnect has a new connection start from the oldest message that is left. It returns the number
// below which the peer should wait for nothing.
func (o *outbox) reconnect() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tcp = o.first
	return o.entrusted
}

// discard drops the messages that only TCP could carry, and returns how many there were.
func (o *outbox) discard() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.way != byTCP {
		return 0
	}
	count := len(o.letters)
	o.entrust(o.end())
	return count
}

func (o *outbox) entrust(end uint64) {
	if end > o.first {
		o.entrusted = end
		o.forget(end)
	}
}

func (o *outbox) forget(end uint64) {
	if end <= o.first {
		return
	}
	count := int(end - o.first)
	clear(o.letters[:count])
	if count == len(o.letters) {
		o.letters = o.letters[:0]
	} else {
		o.letters = o.letters[count:]
	}
	o.first = end
	o.tcp = max(o.tcp, end)
	o.udp = max(o.udp, end)
}
