package transport

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/dnstest"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestAPeerIsRedialledWithoutDNS(t *testing.T) {
	b := start(t, "b", book{}, nil)
	host := dnstest.NewHost(t, "127.0.0.1")
	a := start(t, "a", book{"b": host.WithPortOf(b.address())}, nil)
	reach(t, a, b)
	host.Delay(dnstest.Never)
	b.stop()
	reach(t, a, start(t, "b", book{"b": b.address()}, nil))
}

func TestANodeThatStartsWithoutDNSCallsBackThePeersThatCallIt(t *testing.T) {
	a := start(t, "a", book{}, nil)
	host := dnstest.NewHost(t, "127.0.0.1")
	host.Delay(dnstest.Never)
	b := start(t, "b", book{"a": host.WithPortOf(a.address())}, nil)
	a.SetMembers([]wire.Member{{Node: "b", Address: b.address()}})
	reach(t, b, a)
}
