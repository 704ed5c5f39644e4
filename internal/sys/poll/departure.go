package poll

import "time"

const (
	// A closed socket answers within a round trip. A client that is silent for this long may only be slow to read.
	resetPatience = 500 * time.Millisecond

	// A client that has shown that it still reads is believed for this long.
	readerMemory = time.Second

	// So a pipeline of replies costs few system calls.
	lookMemory = 200 * time.Microsecond
)

// A Departure finds out whether a client has gone, before it is sent something that must not be lost.
//
// A client that has hung up may have closed only its sending half, as netcat does, and still wait for its replies.
// The two cases look alike until a byte is written. A socket that is closed answers that with a reset.
//
// One goroutine at a time may use it. The zero value is ready.
type Departure struct{ presentUntil time.Time }

// IsSuspected reports whether the caller must write just one byte, and then call AwaitReset. The lender may be nil.
func (d *Departure) IsSuspected(lender Lender) bool {
	now := time.Now()
	if now.Before(d.presentUntil) {
		return false
	}
	d.presentUntil = now.Add(lookMemory)
	return HasHungUp(lender)
}

// NoteReader follows an AwaitReset that has found none.
func (d *Departure) NoteReader() { d.presentUntil = time.Now().Add(readerMemory) }

// AwaitReset waits for the answer to that byte, and reports whether the client has gone.
func AwaitReset(lender Lender) bool {
	for end := time.Now().Add(resetPatience); ; time.Sleep(time.Millisecond) {
		isAcknowledged := lender.Unacknowledged() == 0
		if lender.IsReset() {
			return true
		}
		if isAcknowledged || !time.Now().Before(end) {
			return false
		}
	}
}
