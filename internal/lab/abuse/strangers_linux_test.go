package abuse

import (
	"bytes"
	"fmt"
	"net"
	"time"
)

// This file has the offences of someone with no password and no certificate.

// manyConnections is more than a node may have files.
const manyConnections = maxFiles + 500

func idleAt(port int) func(*offender) {
	return func(o *offender) {
		o.crowd(manyConnections, func() { o.asStranger(o.cluster.nodes[0], port, awaitEnd) })
	}
}

// idleAtPeerPortsWhileANodeRestarts stands between the third node and both its peers.
func idleAtPeerPortsWhileANodeRestarts(o *offender) {
	for _, n := range o.cluster.nodes[:2] {
		o.crowd(manyConnections, func() { o.asStranger(n, peerPort, awaitEnd) })
	}
	time.Sleep(time.Second)
	o.cluster.restart(o.cluster.nodes[2])
}

// stallHandshakesAt sends most of the largest ClientHello that TLS takes.
func stallHandshakesAt(port int) func(*offender) {
	record := append([]byte{22, 3, 1, 0x40, 0}, make([]byte, 0x4000)...)
	hello := bytes.Repeat(record, 3)
	copy(hello[5:], []byte{1, 0, 0xff, 0xff})
	return func(o *offender) {
		o.crowd(manyConnections, func() {
			o.asStranger(o.cluster.nodes[0], port, func(socket net.Conn) {
				_, _ = socket.Write(hello)
				awaitEnd(socket)
			})
		})
	}
}

// sendToAdmin has many connections send a text, and then nothing.
func (o *offender) sendToAdmin(connections int, text []byte) {
	o.crowd(connections, func() {
		o.overTLS(o.cluster.nodes[0], adminPort, func(s *session) {
			s.send(text)
			awaitEnd(s)
		})
	})
}

func sendEndlessHeaders(o *offender) {
	text := []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n")
	for i := range 130_000 {
		text = fmt.Appendf(text, "%x:\r\n", i)
	}
	o.sendToAdmin(200, text)
}

func withholdBodies(o *offender) {
	o.sendToAdmin(manyConnections, []byte("POST /do/remove HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000\r\n\r\n{"))
}

func keepAliveAfterHealthCheck(o *offender) {
	o.sendToAdmin(manyConnections, []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
}

// guessPasswords aims at the victim, and at a user who has yet to log in.
func guessPasswords(o *offender) {
	for _, user := range []string{"victim", "offender"} {
		o.crowd(1000, func() {
			o.overTLS(o.cluster.nodes[0], clientPort, func(s *session) {
				for s.call("AUTH", user, noise(16)) != "" {
				}
			})
		})
	}
}
