package poll

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"
)

// listenForReads returns two listeners that share a dedicated worker.
func listenForReads(t *testing.T) []Listener {
	if runtime.NumCPU() == 1 {
		t.Skip("no worker is dedicated on one core")
	}
	before := runtime.GOMAXPROCS(minProcessors)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	listeners, err := ListenForReads(listenTCP(t), listenTCP(t))
	check(t, err)
	for _, l := range listeners {
		t.Cleanup(func() { _ = l.Close() })
	}
	return listeners
}

// awaitDedication takes steps until there is a dedicated worker, or none.
func awaitDedication(t *testing.T, l Listener, want bool, step func()) {
	t.Helper()
	for start := time.Now(); l.(*listener).poller.dedicated.Load() != want; step() {
		if time.Since(start) > patience {
			t.Fatalf("want a dedicated worker: %t", want)
		}
	}
}

func dedicate(t *testing.T, l Listener) (client net.Conn) {
	client, _ = startEcho(t, l)
	awaitDedication(t, l, true, func() {
		check(t, exchange(client, 10))
		time.Sleep(time.Millisecond)
	})
	return client
}

func TestAWorkerIsDedicatedOnlyWhileItHasReplies(t *testing.T) {
	for _, l := range listenForReads(t) {
		client := dedicate(t, l)
		runtime.GC() // It must get the processor that the worker keeps.
		awaitDedication(t, l, false, func() { time.Sleep(time.Millisecond) })
		check(t, exchange(client, 10))
	}
}

func TestNoInputIsMissedAsDedicatedWorkersComeAndGo(t *testing.T) {
	listeners := listenForReads(t)
	var conns []net.Conn
	for i := range 2 * leastRound {
		client, _ := startEcho(t, listeners[i%2])
		conns = append(conns, client)
	}
	check(t, listeners[1].Close())
	for pause := range 8 {
		dedicate(t, listeners[0])
		time.Sleep(time.Duration(pause) * stint)
		var clients sync.WaitGroup
		for _, client := range conns {
			clients.Go(func() {
				for size := range 14 {
					if err := exchange(client, 1<<size); err != nil {
						t.Error(err)
					}
				}
			})
		}
		clients.Wait()
	}
}

// A sleeper is a guest that is stuck until it is woken.
type sleeper struct {
	echo
	asleep, woken chan struct{}
}

func (s *sleeper) Receive() bool {
	close(s.asleep)
	<-s.woken
	return false
}

func TestAStuckDedicatedWorkerIsReplaced(t *testing.T) {
	l := listenForReads(t)[0]
	stuck, server := connect(t, l)
	s := &sleeper{asleep: make(chan struct{}), woken: make(chan struct{})}
	defer close(s.woken)
	server.(*socket).setGuest(s)
	client := dedicate(t, l)
	_, err := stuck.Write([]byte("x"))
	check(t, err)
	select {
	case <-s.asleep:
	case <-time.After(patience):
		t.Fatal("the guest was not called")
	}
	check(t, exchange(client, 10))
}
