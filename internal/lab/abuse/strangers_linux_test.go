package abuse

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
)

// This file has the offences of someone with no password and no certificate.

// manyConnections is more than a node may have files.
const manyConnections = maxFiles + 500

func idleAt(port int) func(*offender) {
	return func(o *offender) {
		o.crowd(manyConnections, func() { o.asStranger(o.cluster.nodes[0], port, awaitEnd) })
	}
}

// idleAtPeerPorts stands between the third node and both its peers.
func idleAtPeerPorts(o *offender) {
	for _, n := range o.cluster.nodes[:2] {
		o.crowd(manyConnections, func() { o.asStranger(n, peerPort, awaitEnd) })
	}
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

// logInOnce spares the nodes from deriving the victim's and the operator's keys later.
func logInOnce(o *offender) {
	for _, n := range o.cluster.nodes {
		o.overTLS(n, clientPort, func(s *session) { s.call("AUTH", "victim", password) })
	}
}

func guessPasswords(o *offender) {
	for _, user := range []string{"victim", "root", "offender"} {
		o.crowd(700, func() {
			o.overTLS(o.cluster.nodes[0], clientPort, func(s *session) {
				for s.call("AUTH", user, noise(16)) != "" {
				}
			})
		})
	}
}

// guessPasswordsFromElsewhere competes with each user's first login, which is slow.
// Only its address tells it from the user.
func guessPasswordsFromElsewhere(o *offender) {
	o.dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	guessPasswords(o)
}

// replayHellosAt sends a recorded TLS hello, which costs the node a key exchange and a
// signature and the offender nothing.
func replayHellosAt(port int) func(*offender) {
	return func(o *offender) {
		near, far := net.Pipe()
		go func() { _ = tls.Client(near, &tls.Config{ServerName: "localhost"}).Handshake() }()
		hello := make([]byte, 16<<10)
		size, _ := far.Read(hello)
		_ = far.Close()
		o.crowd(manyConnections, func() {
			o.asStranger(o.cluster.nodes[0], port, func(socket net.Conn) {
				_, _ = socket.Write(hello[:size])
				awaitEnd(socket)
			})
		})
	}
}

// floodWithoutLogin sends commands that are all refused.
func floodWithoutLogin(o *offender) {
	commands := bytes.Repeat([]byte("x\r\n"), 5000)
	o.crowd(300, func() {
		o.overTLS(o.cluster.nodes[0], clientPort, func(s *session) {
			o.running.Go(func() { awaitEnd(s) })
			for s.send(commands) {
			}
		})
	})
}

// repeatHandshakes makes a node sign as fast as it can.
func repeatHandshakes(o *offender) {
	for _, port := range []int{clientPort, peerPort, adminPort} {
		o.crowd(500, func() { o.overTLS(o.cluster.nodes[0], port, func(*session) {}) })
	}
}
