package outbox

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/sys/poll"
)

// The caller reuses its buffer at once, and the outboxes reuse each other's.
func TestRepliesArriveWholeHoweverTheyLeave(t *testing.T) {
	t.Chdir(t.TempDir())
	port, err := net.ListenUnix("unix", &net.UnixAddr{Name: "socket"})
	if err != nil {
		t.Fatal(err)
	}
	l, err := poll.Listen(port)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("unix", "socket")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	var used atomic.Int64
	var want []byte
	o := New(func(bytes int) { used.Add(int64(bytes)) }, socket, func() { t.Error("the socket has failed") })
	go func() {
		defer socket.Close()
		random, buffer := rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
		for i := range 200 {
			reply := buffer[:len(buffer)>>(random.Uint64()%12)]
			_, _ = random.Read(reply)
			want = append(want, reply...)
			o.AddRead(nil, reply)
			if o.FlushAtOnce(); i%3 == 0 {
				o.Drain()
			}
		}
		o.Drain()
	}()
	got, err := io.ReadAll(client)
	if o.Drain(); err != nil || !bytes.Equal(got, want) || used.Load() != 0 {
		t.Errorf("got %d bytes of %d, %v; %d are still counted", len(got), len(want), err, used.Load())
	}
}
