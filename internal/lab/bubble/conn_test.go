package bubble

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, l net.Listener, dial tcp.DialFunc) (client Socket, server poll.Lender) {
	t.Cleanup(func() { _ = l.Close() })
	dialled, err := tcp.Dialer{Via: dial}.Dial(t.Context(), l.Addr().String())
	check(t, err)
	accepted, err := l.Accept()
	check(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	if server = poll.LenderOf(accepted); server == nil {
		t.Skip("this system has no Lenders")
	}
	return dialled.(Socket), server
}

func connectHosts(t *testing.T, from, to *Host) (client Socket, server poll.Lender) {
	l, err := to.Listen(to.Address(0))
	check(t, err)
	return connect(t, l, from.Dial)
}

func say(t *testing.T, c net.Conn, text string) {
	t.Helper()
	_, err := c.Write([]byte(text))
	check(t, err)
}

// expect reads to the end of the stream, which is nil, or to an error.
func expect(t *testing.T, c net.Conn, text string, end error) {
	t.Helper()
	if got, err := io.ReadAll(c); string(got) != text || !errors.Is(err, end) {
		t.Fatalf("got %q, %v; want %q, %v", got, err, text, end)
	}
}

func await(holds func() bool) {
	for !holds() {
		time.Sleep(time.Millisecond)
	}
}

// Each case runs on this machine's TCP too.
func TestAConnectionBehavesAsOnLinux(t *testing.T) {
	for name, play := range map[string]func(*testing.T, Socket, poll.Lender){
		"a hang-up shows behind unread input": func(t *testing.T, client Socket, server poll.Lender) {
			say(t, client, "ask")
			check(t, client.CloseWrite())
			await(server.HasHungUp)
			if server.Unread() != 3 || server.IsReset() {
				t.Errorf("%d bytes are unread; reset: %v", server.Unread(), server.IsReset())
			}
			expect(t, server, "ask", nil)
			say(t, server, "answer")
			check(t, server.Close())
			expect(t, client, "answer", nil)
		},
		"to close with unread input resets": func(t *testing.T, client Socket, server poll.Lender) {
			say(t, client, "ask")
			say(t, server, "answer")
			await(func() bool { return server.Unread() > 0 && server.Unacknowledged() == 0 })
			check(t, server.Close())
			expect(t, client, "answer", syscall.ECONNRESET)
		},
		"a write to a closed peer draws a reset": func(t *testing.T, client Socket, server poll.Lender) {
			check(t, client.Close())
			await(server.HasHungUp)
			say(t, server, "answer")
			await(server.IsReset)
			if _, err := server.Write([]byte("more")); !errors.Is(err, syscall.EPIPE) {
				t.Errorf("a later write gave %v", err)
			}
		},
		"a peer that does not read stops a write": func(t *testing.T, _ Socket, server poll.Lender) {
			check(t, server.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			if n, err := server.Write(make([]byte, 8<<20)); n > 1<<20 || !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%d bytes were taken: %v", n, err)
			}
		},
		"a hurried read does not wait": func(t *testing.T, _ Socket, server poll.Lender) {
			server.HurryReads(true)
			expect(t, server, "", poll.ErrEmpty)
		},
	} {
		t.Run(name+" in memory", func(t *testing.T) {
			Test(t, func(t *testing.T) {
				client, server := connectHosts(t, NetworkOf(t).Local, NetworkOf(t).NewHost("a"))
				play(t, client, server)
			})
		})
		t.Run(name+" for real", func(t *testing.T) {
			port, err := tcp.ListenForClients("127.0.0.1:0")
			check(t, err)
			l, err := poll.Listen(port)
			check(t, err)
			client, server := connect(t, l, nil)
			play(t, client, server)
		})
	}
}

func TestWhatAClientSeesOfEachFault(t *testing.T) {
	const roundTrip, outage = 80 * time.Millisecond, 5 * time.Second
	for name, c := range map[string]struct {
		begin, end func(*Host)
		text       string
		err        error
		after      time.Duration
	}{
		"none":      {text: "ping", after: roundTrip},
		"cut":       {func(h *Host) { h.network.Isolate(h) }, func(h *Host) { h.network.Heal() }, "ping", nil, outage + roundTrip},
		"freeze":    {(*Host).Freeze, (*Host).Thaw, "ping", nil, outage + roundTrip/2},
		"kill":      {begin: (*Host).Kill, after: roundTrip / 2},
		"reset":     {begin: (*Host).ResetConnections, err: syscall.ECONNRESET, after: roundTrip / 2},
		"power cut": {(*Host).PowerOff, func(h *Host) { h.Restart() }, "", syscall.ECONNRESET, outage + roundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			Test(t, func(t *testing.T) {
				network := NetworkOf(t)
				network.SetRoundTrip("a", "b", roundTrip)
				far := network.NewHost("b")
				client, server := connectHosts(t, network.NewHost("a"), far)
				if c.begin != nil {
					c.begin(far)
				}
				if c.end != nil {
					time.AfterFunc(outage, func() { c.end(far) })
				}
				go func() {
					_, _ = io.CopyN(server, server, 4)
					_ = server.Close()
				}()
				began := time.Now()
				say(t, client, "ping")
				if expect(t, client, c.text, c.err); time.Since(began) != c.after {
					t.Errorf("that took %v, not %v", time.Since(began), c.after)
				}
			})
		})
	}
}
