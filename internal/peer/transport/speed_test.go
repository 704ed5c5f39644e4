package transport

import (
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/udp"
)

// BenchmarkANewLeader sends half a second of the full log to four peers at once, and then the log
// for 5 s, over loopback. The cores are those of all five nodes. Use -benchtime 1x.
func BenchmarkANewLeader(b *testing.B) {
	for _, way := range []string{"TCP", "UDP"} {
		b.Run(way, func(b *testing.B) { takeOver(b, way == "UDP") })
	}
}

func takeOver(b *testing.B, overUDP bool) {
	const rate, interval, backlog, count = 40e6, 2 * time.Millisecond, 250, 2750
	var began time.Time
	due := func(i uint64) time.Time { return began.Add(time.Duration(max(i, backlog)-backlog) * interval) }
	var mu sync.Mutex
	var latest [count]time.Duration
	var arrivals sync.WaitGroup
	deliver := func(m *wire.Message) {
		mu.Lock()
		defer mu.Unlock()
		i := m.Body.(*wire.Append).Epoch
		latest[i] = time.Since(due(i))
		arrivals.Done()
	}
	peers := book{}
	for i := range 4 {
		name := wire.NodeID(fmt.Sprint(i))
		_, peers[name] = startBare(b, name, nil, overUDP, deliver)
	}
	leader, _ := startBare(b, "leader", peers, overUDP, deliver)
	for name := range peers {
		leader.KeepOpen(name, rate, rate)
	}
	time.Sleep(time.Second)

	entries := bulk(0, int(rate*interval.Seconds())).Body.(*wire.Append).Entries
	arrivals.Add(count * len(peers))
	before := cpuTime()
	began = time.Now()
	for i := range uint64(count) {
		time.Sleep(time.Until(due(i)))
		for name := range peers {
			leader.KeepOpen(name, rate, rate)
			leader.Send(&wire.Message{To: name, Body: &wire.Append{Epoch: i, Entries: entries}})
		}
	}
	arrivals.Wait()
	b.ReportMetric(float64(cpuTime()-before)/float64(time.Since(began)), "cores")
	b.ReportMetric(latest[backlog].Seconds()*1000, "first-new-ms")
	b.ReportMetric(latest[backlog+500].Seconds()*1000, "after-1s-ms")
	b.ReportMetric(latest[count-1].Seconds()*1000, "last-ms")
}

func startBare(b *testing.B, name wire.NodeID, peers book, overUDP bool, deliver func(*wire.Message)) (*Transport, string) {
	l := listen(b, "127.0.0.1:0")
	address := l.Addr().String()
	opts := Options{Self: name, Region: string(name), Addresses: book{name: address}, Deliver: deliver, Log: slog.New(slog.DiscardHandler)}
	maps.Copy(opts.Addresses, peers)
	if overUDP {
		var err error
		if opts.Datagrams, err = udp.Listen(address, datagram.MaxSize); err != nil {
			b.Fatal(err)
		}
	}
	t := Start(l, opts)
	b.Cleanup(t.Close)
	return t, address
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
