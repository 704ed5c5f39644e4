package poll

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestTryWriteNeverWaitsAndLosesNothing(t *testing.T) {
	for _, kind := range []string{"accepted", "dialed", "dialed with TLS", "proxied", "proxied with TLS"} {
		t.Run(kind, func(t *testing.T) {
			from, to := dialedAndAccepted(t)
			if strings.HasPrefix(kind, "proxied") {
				from = throughProxy(t, from.(*dialed).Conn)
			}
			switch kind {
			case "accepted":
				from, to = to, from
			case "dialed with TLS", "proxied with TLS":
				from, to = secureBoth(t, from, to)
			}
			var sent []byte
			piece := make([]byte, maxTried-1)
			for n := -1; n != 0; { // Nobody reads, so the socket fills.
				rand.Read(piece)
				n = TryWrite(from, piece)
				sent = append(sent, piece[:n]...)
			}
			if len(sent) == 0 {
				t.Fatal("an empty socket took nothing")
			}
			sent = append(sent, piece...)
			go func() { _, _ = from.Write(piece) }()
			got := make([]byte, len(sent))
			if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("other bytes came than were sent; the error is %v", err)
			}
		})
	}
}

func dialedAndAccepted(t *testing.T) (dialed, accepted net.Conn) {
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	succeed(err)
	l, err := Listen(port)
	succeed(err)
	defer l.Close()
	dialed, err = net.Dial("tcp", l.Addr().String())
	succeed(err)
	accepted, err = l.Accept()
	succeed(err)
	for _, conn := range []net.Conn{dialed, accepted} {
		succeed(conn.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { _ = conn.Close() })
	}
	return Dialed(dialed), accepted
}

func secureBoth(t *testing.T, dialed, accepted net.Conn) (client, server *tls.Conn) {
	example := httptest.NewTLSServer(nil) // only for its certificate
	defer example.Close()
	config := example.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	client, server = tls.Client(dialed, config), tls.Server(accepted, example.TLS)
	go func() { _ = server.Handshake() }()
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	return client, server
}

func TestASocketThatIsNotReadIsNoDeadPath(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	conn, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	socket := Dialed(conn)
	defer socket.Close()
	for TryWrite(socket, make([]byte, maxTried)) > 0 {
	}
	for began := time.Now(); !HasAllArrived(socket); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a full window passes for lost packets")
		}
	}
}
