package bubble

import (
	"cmp"
	"context"
	"net"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// These are for a harness that serves tests in bubbles and outside. They use the test's own host, or else loopback.

// A Socket is a *Conn or a *net.TCPConn.
type Socket interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(bytes int) error
	SetWriteBuffer(bytes int) error
}

// Listen opens a free port for clients.
func Listen(t testing.TB) poll.Listener {
	t.Helper()
	listener, err := listen(NetworkOf(t))
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func listen(network *Network) (poll.Listener, error) {
	if network != nil {
		return network.Local.Listen(network.Local.Address(0))
	}
	port, err := tcp.ListenForClients("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	return poll.Listen(port)
}

// Dialer returns a function whose connections are Sockets.
func Dialer(t testing.TB) tcp.DialFunc {
	if network := NetworkOf(t); network != nil {
		return network.Local.Dial
	}
	return tcp.Dialer{}.Dial
}

// Redis returns go-redis, until the test ends. It keeps any Dialer of the options.
func Redis(t testing.TB, o *redis.Options) *redis.Client {
	if dial := Dialer(t); o.Dialer == nil {
		o.Dialer = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	}
	if NetworkOf(t) != nil {
		// A caller that finds the pool exhausted takes a timer from a global pool, and no timer may serve two bubbles.
		o.PoolSize = cmp.Or(o.PoolSize, 1000)
		// A new client asks for these once, and Perch declines. It holds a mutex meanwhile, which would stop the clock.
		o.MaintNotificationsConfig = &maintnotifications.Config{Mode: maintnotifications.ModeDisabled}
	}
	app := redis.NewClient(o)
	t.Cleanup(func() { _ = app.Close() })
	return app
}
