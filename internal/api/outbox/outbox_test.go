package outbox

import (
	"bytes"
	"strings"
	"testing"
)

// All connections share the error that stands for a read's reply.
func TestAnOutboxWritesOverNoBytesThatItWasGiven(t *testing.T) {
	const text = "-NOLEASE dropped\r\n"
	failure := []byte(text)
	var socket bytes.Buffer
	o := New(func(int) {}, &socket, nil)
	o.Add(make([]byte, chunkSize)) // so that the error leaves by itself
	o.AddRead(nil, make([]byte, 1000))
	o.Shorten(failure)
	o.Drain()
	for range 3 {
		o.Add([]byte("+OK\r\n"))
		o.Drain()
	}
	if string(failure) != text {
		t.Errorf("the error has become %q", failure)
	}
	if want := text + "+OK\r\n+OK\r\n+OK\r\n"; !strings.HasSuffix(socket.String(), want) {
		t.Errorf("the replies end in %q", socket.Bytes()[socket.Len()-len(want):])
	}
}
