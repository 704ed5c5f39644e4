package outbox

import (
	"bytes"
	"io"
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

type parcel struct{ deliveries, abandonments, sent int }

func (p *parcel) Deliver()               { p.deliveries++ }
func (p *parcel) AbandonAfter(bytes int) { p.abandonments, p.sent = p.abandonments+1, bytes }

// A fullSocket takes so many bytes, and then fails.
type fullSocket struct {
	bytes.Buffer
	room int
}

func (s *fullSocket) Write(p []byte) (int, error) {
	n, _ := s.Buffer.Write(p[:min(len(p), s.room-s.Len())])
	if n < len(p) {
		return n, io.ErrClosedPipe
	}
	return n, nil
}

func TestAParcelIsDeliveredOnlyIfTheSocketTakesItsLastByte(t *testing.T) {
	const first = chunkSize + 100
	for room := first - 1; room < first+33; room++ {
		socket := &fullSocket{room: room}
		o := New(func(int) {}, socket, func() {})
		parcels := map[string]*parcel{"<a>": {}, "<b>": {}, "<c>": {}, "<late>": {}}
		o.Add(make([]byte, first))
		for _, text := range []string{"<a>", "<b>", "<c>"} {
			o.AddParcel(parcels[text], []byte("#"), []byte(text))
			o.AddRead([]byte("tag"), make([]byte, 1000))
		}
		o.Shorten([]byte("-NO"))
		o.Drain()
		o.Seal()
		o.AddParcel(parcels["<late>"], nil, []byte("<late>"))
		o.Drain()
		o.AbandonParcels()
		for text, p := range parcels {
			want := parcel{abandonments: 1}
			if i := strings.Count(socket.String(), "#") - 1; i >= 0 && text == []string{"<a>", "<b>", "<c>"}[i] {
				want.sent = socket.Len() - strings.LastIndex(socket.String(), "#") - 1
			}
			if strings.Contains(socket.String(), text) {
				want = parcel{deliveries: 1}
			}
			if *p != want {
				t.Errorf("the socket took %q, and %s has %+v", socket.Bytes()[first-1:], text, *p)
			}
		}
	}
}
