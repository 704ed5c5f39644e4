package client

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/dnstest"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestAClientConnectsThroughSlowDNSAndReconnectsWithNone(t *testing.T) {
	t.Parallel()
	cluster := fakeserver.Start(t, "a")
	host := dnstest.NewHost(t, "127.0.0.1")
	host.Delay(dialTimeout + 200*time.Millisecond)
	c, err := New(t.Context(), Options{Addrs: []string{host.WithPortOf(cluster.Addrs()[0])}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	host.Delay(dnstest.Never)
	socket, err := c.conns()[0].dial(t.Context(), c.conns()[0].dialer())
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Close()
}
