package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/codec"
	"github.com/perchdb/perch/internal/wire"
)

// A recording is a connection on which all that will ever come has come.
type recording struct {
	net.Conn
	io.Reader
}

func (r recording) Read(b []byte) (int, error) { return r.Reader.Read(b) }
func (recording) Write(b []byte) (int, error)  { return len(b), nil }
func (recording) SetDeadline(time.Time) error  { return nil }

// FuzzPeerInput sends the peer port a hello, a message and then anything. It frames the
// first two itself, since no mutation would get past a checksum. Whatever is delivered
// must be on its own lane, and fit to be passed on.
func FuzzPeerInput(f *testing.F) {
	write := wire.Write{Origin: 1, Seq: 2, Command: []byte("command")}
	entries := []wire.Entry{{Slot: 3, Write: write}, {Slot: 4, Write: wire.Write{Join: &wire.Join{}}}}
	for _, body := range []wire.Body{
		&wire.Report{Owes: []wire.Peer{{Node: "c"}}}, &wire.Renew{Length: 1}, &wire.Grant{Floor: 1}, &wire.Survey{Links: []wire.Link{{To: "c"}}},
		&wire.Append{Entries: entries}, &wire.Promise{Entries: entries}, &wire.Submit{Writes: []wire.Write{write}, Probe: &wire.Probe{}},
		&wire.Query{Command: write.Command}, &wire.Answer{Reply: write.Command},
	} {
		var greeting bytes.Buffer
		if err := writeJSON(&greeting, hello{Version: Version, Cluster: "test", From: "a", To: "b", Lane: body.Lane()}); err != nil {
			f.Fatal(err)
		}
		m := &wire.Message{From: wire.Peer{Node: "a"}, To: "b", Body: body}
		framed, _ := appendMessage(nil, new(codec.Stream), m)
		f.Add(greeting.Bytes()[headerSize:], framed[headerSize:], framed)
	}
	f.Fuzz(func(t *testing.T, greeting, message, rest []byte) {
		var input []byte
		for _, payload := range [][]byte{greeting, message} {
			input = appendFrame(input, func(b []byte) []byte { return append(b, payload...) })
		}
		port := &Transport{opts: Options{Cluster: "test", Self: "b", Log: slog.New(slog.DiscardHandler)}}
		conn, h, _ := port.welcome(t.Context(), recording{Reader: bytes.NewReader(append(input, rest...))})
		if conn == nil {
			return
		}
		port.opts.Deliver = func(m *wire.Message) {
			again, err := codec.ParseMessage(codec.AppendMessage(nil, m))
			if err != nil || !reflect.DeepEqual(m, again) || m.Body.Lane() != h.Lane || m.Weight() <= 0 {
				t.Errorf("%+v on lane %d came back as %+v, %v", m, h.Lane, again, err)
			}
		}
		_ = port.receive(conn, nil, laneKey{h.From, h.Lane})
	})
}
