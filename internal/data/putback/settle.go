package putback

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

// SettleCommand lets an Escrow forget pops whose elements have been delivered, or put back. It may run any number of times.
//
//	SETTLEPOPS holder numbers [holder numbers]…
//
// The numbers are varints, each the step from the one before.
const SettleCommand = "SETTLEPOPS"

const (
	// A holder settles its pops after so long, or once it has so many, or their replies so many bytes.
	settleDelay = time.Second
	settleCount = 4096
	settleBytes = 1 << 20

	// Queue.Close waits so long for that. No element is at stake.
	settlePatience = 2 * time.Second
)

// A settlement is the pops that a Queue has yet to settle. It is under the queue's lock.
type settlement struct {
	numbers map[string][]uint64 // by holder
	bytes   int
	timer   *time.Timer // nil while there are none
	away    int         // pops in the commands that have not been answered
	count   int         // in numbers
}

// settleLater needs the lock.
func (q *Queue) settleLater(id ID, replySize int) {
	s := &q.settlement
	if q.life.Err() != nil {
		return
	}
	if s.timer == nil {
		s.numbers = map[string][]uint64{}
		s.timer = time.AfterFunc(settleDelay, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.settle()
		})
	}
	s.numbers[id.Holder] = append(s.numbers[id.Holder], id.Number)
	s.count++
	if s.bytes += replySize; s.bytes >= settleBytes || s.count >= settleCount {
		q.settle()
	}
}

// settle needs the lock.
func (q *Queue) settle() {
	s := &q.settlement
	if s.timer == nil {
		return
	}
	s.timer.Stop()
	numbers, count := s.numbers, s.count
	if *s = (settlement{away: s.away}); q.life.Err() != nil {
		return
	}
	s.away += count
	q.running.Go(func() {
		command := settleCommand(numbers)
		for began := time.Now(); time.Since(began) < Lifetime; {
			if reply := q.log.Send(q.life, command); reply != nil && !mayRunLater(reply) || !clock.Sleep(q.life, rest) {
				break
			}
		}
		q.mu.Lock()
		defer q.mu.Unlock()
		s.away -= count
	})
}

func settleCommand(byHolder map[string][]uint64) [][]byte {
	command := words(SettleCommand)
	for _, holder := range slices.Sorted(maps.Keys(byHolder)) {
		numbers := byHolder[holder]
		slices.Sort(numbers)
		var steps []byte
		var last uint64
		for _, n := range numbers {
			steps, last = binary.AppendUvarint(steps, n-last), n
		}
		command = append(command, []byte(holder), steps)
	}
	return command
}
