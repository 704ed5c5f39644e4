package devcluster

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestAShutValveHoldsBytesUntilItOpens(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	e := &node{isEdge: true, valve: newValve()}
	defer e.valve.close()
	address, err := e.valve.lead(listener.Addr().String())
	must(t, err)
	edge, err := net.Dial("tcp", address)
	must(t, err)
	defer edge.Close()
	parent, err := listener.Accept()
	must(t, err)
	defer parent.Close()
	hears := func(c net.Conn, within time.Duration) bool {
		must(t, c.SetReadDeadline(time.Now().Add(within)))
		_, err := io.ReadFull(c, make([]byte, 1))
		return err == nil
	}

	must(t, e.applyToEdge(Fault{Kind: Deafen}))
	for _, c := range []net.Conn{edge, parent} {
		_, err = c.Write([]byte("x"))
		must(t, err)
	}
	if !hears(parent, patience) || hears(edge, glance) {
		t.Fatal("a deaf edge must be heard, and hear nothing")
	}
	must(t, e.applyToEdge(Fault{Kind: Resume}))
	if !hears(edge, patience) {
		t.Fatal("the reply was lost")
	}
}
