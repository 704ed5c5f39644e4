package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/dnstest"
)

// resolve returns the IP addresses of a host, or the error.
func resolve(ctx context.Context, h *dnstest.Host) string {
	addresses, err := SystemNames.Resolve(ctx, h.Name+":1")
	if err != nil {
		return err.Error()
	}
	return strings.ReplaceAll(strings.Join(addresses, " "), ":1", "")
}

func awaitAddress(t *testing.T, h *dnstest.Host, want string) {
	t.Helper()
	for end := time.Now().Add(time.Minute); resolve(t.Context(), h) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the host is at %s, and not %s", resolve(t.Context(), h), want)
		}
	}
}

// ended returns a context in which a call can wait for nothing.
func ended() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestTheLastAnswerOutlastsDNSAndANewOneReplacesIt(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*dnstest.Host){
		"silence":      func(h *dnstest.Host) { h.Delay(dnstest.Never) },
		"no such name": func(h *dnstest.Host) { h.Move() },
	} {
		h := dnstest.NewHost(t, "10.0.0.1")
		awaitAddress(t, h, "10.0.0.1")
		fail(h)
		for range 3 {
			time.Sleep(askEvery)
			if got := resolve(t.Context(), h); got != "10.0.0.1" {
				t.Fatalf("after %s, the host is at %s", name, got)
			}
		}
		h.Move("10.0.0.2")
		h.Delay(0)
		awaitAddress(t, h, "10.0.0.2")
	}
}

func TestALookUpOutlivesItsCallerAndItsRetries(t *testing.T) {
	t.Parallel()
	h := dnstest.NewHost(t, "10.0.0.1")
	h.Delay(3 * askEvery)
	if got := resolve(ended(), h); !strings.Contains(got, "DNS does not answer") {
		t.Fatalf("a caller that cannot wait got %s", got)
	}
	for end := time.Now().Add(time.Minute); resolve(ended(), h) != "10.0.0.1"; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("no look-up ever finished")
		}
	}
}

func TestARetryOvertakesALostQuery(t *testing.T) {
	t.Parallel()
	h := dnstest.NewHost(t, "10.0.0.1")
	h.Delay(dnstest.Never)
	resolve(ended(), h)
	time.Sleep(askEvery / 2)
	h.Delay(0)
	// A retry that had joined the first look-up would have to wait for that to end.
	ips, err := lookUp(t.Context(), h.Name)
	SystemNames.mu.Lock()
	defer SystemNames.mu.Unlock()
	if first := SystemNames.host(h.Name); err != nil || len(ips) != 1 || !first.isPatient {
		t.Fatalf("the retry gave %v, %v; the first look-up is %+v", ips, err, first)
	}
}

func TestALateAnswerDoesNotUndoANewerOne(t *testing.T) {
	h, now := new(Names).host("name"), time.Now()
	h.note(now, []string{"new"}, nil)
	h.note(now.Add(-time.Second), []string{"old"}, nil)
	if !slices.Equal(h.ips, []string{"new"}) {
		t.Fatalf("the host is at %v", h.ips)
	}
}

func TestASuggestionCountsOnlyUntilDNSAnswers(t *testing.T) {
	t.Parallel()
	h := dnstest.NewHost(t, "10.0.0.1")
	h.Delay(dnstest.Never)
	SystemNames.Suggest(h.Name+":1", "10.0.0.9")
	awaitAddress(t, h, "10.0.0.9")
	h.Delay(0)
	awaitAddress(t, h, "10.0.0.1")
	SystemNames.Suggest(h.Name+":1", "10.0.0.9")
	if got := resolve(ended(), h); got != "10.0.0.1" {
		t.Fatalf("the host is at %s", got)
	}
}

func TestPrepareDoesNotWaitForAMinorityOfNames(t *testing.T) {
	t.Parallel()
	silent := dnstest.NewHost(t, "10.0.0.1")
	silent.Delay(dnstest.Never)
	all := []string{silent.Name + ":1", dnstest.NewHost(t, "10.0.0.2").Name + ":1", "10.0.0.3:1"}
	start := time.Now()
	SystemNames.Prepare(t.Context(), all[0], all)
	if took := time.Since(start); took >= firstPatience/2 {
		t.Fatalf("it took %v", took)
	}
}

func TestADialTriesEachAddressAndRemembersWhichWorked(t *testing.T) {
	t.Parallel()
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h := dnstest.NewHost(t, "127.0.0.2", "127.0.0.1")
	address := h.WithPortOf(l.Addr().String())
	conn, err := Dialer{}.Dial(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(conn.Close(), l.Close()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(askEvery)
	if got := resolve(t.Context(), h); got != "127.0.0.1 127.0.0.2" {
		t.Errorf("the next dial tries %s", got)
	}
	if _, err := (Dialer{}).Dial(t.Context(), address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a closed port gave %v", err)
	}
}

func TestTLSAsksForTheNameAndNotTheAddress(t *testing.T) {
	t.Parallel()
	asked := make(chan string, 1)
	l, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		asked <- hello.ServerName
		return nil, net.ErrClosed
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	go func() {
		if conn, err := l.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake()
			_ = conn.Close()
		}
	}()
	h := dnstest.NewHost(t, "127.0.0.1")
	if _, err := (Dialer{TLS: new(tls.Config)}).Dial(t.Context(), h.WithPortOf(l.Addr().String())); err == nil {
		t.Fatal("a server without a certificate was accepted")
	}
	if name := <-asked; name+"." != h.Name {
		t.Fatalf("the client asked for %q", name)
	}
}
