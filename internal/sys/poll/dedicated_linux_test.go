package poll

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"
)

func listenPromptly(t *testing.T, count int) []Listener {
	before := runtime.GOMAXPROCS(4 + SpareThreads)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	ports := make([]*net.TCPListener, count)
	for i := range ports {
		var err error
		ports[i], err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		check(t, err)
	}
	listeners, err := ListenPromptly(ports...)
	check(t, err)
	for _, l := range listeners {
		t.Cleanup(func() { _ = l.Close() })
	}
	return listeners
}

// awaitDedicated repeats something until the listener has so many dedicated workers.
func awaitDedicated(t *testing.T, l Listener, want int, meanwhile func()) {
	t.Helper()
	p := l.(*listener).poller
	for start := time.Now(); time.Since(start) < patience; time.Sleep(100 * time.Microsecond) {
		meanwhile()
		p.mu.Lock()
		got := p.dedicated
		p.mu.Unlock()
		if got == want {
			return
		}
	}
	t.Fatalf("there never were %d dedicated workers", want)
}

// Few connections keep the workers dedicated, and many make them come and go.
func TestDedicatedWorkersMissNoInput(t *testing.T) {
	listeners := listenPromptly(t, 2)
	for _, conns := range []int{3, mostInRounds} {
		var clients sync.WaitGroup
		for i := range conns {
			client, _ := startEcho(t, listeners[i%2])
			clients.Go(func() { streamThrough(t, client, 10_000/conns) })
		}
		clients.Wait()
	}
}

// streamThrough sends without waiting for the echo, so input comes while a round has the socket.
func streamThrough(t *testing.T, client net.Conn, packets int) {
	const size = 100
	go func() {
		for range packets {
			_, _ = client.Write(make([]byte, size)) // the reader notices a failure
		}
	}()
	buffer := make([]byte, 4096)
	for left := packets * size; left > 0; {
		n, err := client.Read(buffer)
		if err != nil {
			t.Errorf("%d bytes never came back: %v", left, err)
			return
		}
		left -= n
	}
}

func TestALightLoadHasADedicatedWorkerAndSilenceNone(t *testing.T) {
	l := listenPromptly(t, 1)[0]
	client, _ := startEcho(t, l)
	awaitDedicated(t, l, 1, func() { check(t, exchange(client, 10)) })
	awaitDedicated(t, l, 0, func() {})
	check(t, exchange(client, 10))
}

func TestADedicatedWorkerThatIsStuckIsReplaced(t *testing.T) {
	l := listenPromptly(t, 1)[0]
	other, _ := startEcho(t, l)
	awaitDedicated(t, l, 1, func() { check(t, exchange(other, 10)) })
	resume := make(chan struct{})
	defer close(resume)
	for range 3 { // more than there are
		client, server := connect(t, l)
		stuck := laggard{&echo{Lender: server}, make(chan struct{}), resume}
		lend(server, stuck)
		_, err := client.Write([]byte{0})
		check(t, err)
		<-stuck.stuck
		check(t, exchange(other, 10))
	}
}

func TestListenersThatShareWorkersKeepTheirOwnConnections(t *testing.T) {
	listeners := listenPromptly(t, 2)
	connect(t, listeners[0])
	for i, want := range []int{1, 0} {
		if got := len(listeners[i].(*listener).connections()); got != want {
			t.Errorf("listener %d has %d connections, want %d", i, got, want)
		}
	}
}

func TestAdviceFollowsTheLoad(t *testing.T) {
	const elapsed = 5 * time.Millisecond
	for _, c := range []struct {
		name                           string
		percentBusy                    time.Duration
		rounds, sockets, workers, want int
	}{
		{"a light load keeps one worker", 10, 20, 40, 1, 0},
		{"and no second", 10, 20, 40, 2, -1},
		{"many small packets stay with one", 90, 50, 500, 1, 0},
		{"and lose the second", 60, 100, 300, 2, -1},
		{"middling packets keep their workers", 70, 50, 130, 2, 0},
		{"and get more when those are full", 95, 20, 180, 1, +1},
		{"large packets get more", 70, 20, 30, 2, +1},
		{"which stay while they have work", 30, 15, 20, 3, 0},
		{"and then leave", 5, 2, 2, 3, -1},
	} {
		l := load{busy: elapsed * c.percentBusy / 100, rounds: c.rounds, sockets: c.sockets}
		if got := l.advice(elapsed, c.workers); got != c.want {
			t.Errorf("%s: got %+d, want %+d", c.name, got, c.want)
		}
	}
}
