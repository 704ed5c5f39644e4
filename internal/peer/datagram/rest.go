package datagram

import "time"

// A path rests while it carries hardly more than heartbeats, and loses nothing. Repeats and acknowledgements then wait for the next
// heartbeat. In packets of their own they would be two thirds of an idle node's, and each wakes both ends.
//
// The first loss on such a path costs up to restingRepeatBy in place of repeatBy, and ends the rest. Urgent chunks get no
// repeat: the next one replaces them, and the caller sends copies by another way.
const (
	// A path may rest this long after it has come to work, and so long after a loss.
	restAfterStart, restAfterLoss = 5 * time.Second, 30 * time.Second

	// It carries under this many bytes a second on its paced lanes.
	restingBytes = 8 << 10

	restingRepeatFrom, restingRepeatBy = 20 * time.Millisecond, 30 * time.Millisecond

	// This is for one small packet. A second is answered within ackDelay.
	restingAckDelay = 25 * time.Millisecond
)

func (s *sender) isResting(now time.Duration) bool {
	return s.health.works && now >= s.restFrom && s.sounder.carried < restingBytes && !s.repairs.late.isOn()
}
