package compat

import (
	"flag"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/harness"
)

var (
	subscribersFlag = flag.Int("subscribers", 5000, "how many each region has in BenchmarkBan")
	placeFlag       = flag.String("on", "kestrel", "the geography of BenchmarkBan and BenchmarkSale, or the address of a running server")
)

// BenchmarkBan bans a player once a second, with a transaction that also publishes that. Run it with -benchtime 20x.
//
// It reports the longest time, in any region, from the first subscriber's message to the last one's, and from the
// ban's reply to the last message. Those are the kernel's times of arrival, so the subscribers take no processor
// meanwhile. It also reports the worst region's read p99, in those seconds and in as many quiet ones.
func BenchmarkBan(b *testing.B) {
	var regions []*banRegion
	for _, address := range benchmarkAddresses(b) {
		regions = append(regions, newBanRegion(b, address))
	}
	publisher := mustDial(b, regions[0].address)
	var spreads, lags []time.Duration
	for b.Loop() {
		probeAll(b, regions, false).Wait()
		probing := probeAll(b, regions, true)
		_, err := publisher.pipeline(patience, commandsIn("MULTI; SET ban:42 cheating; PUBLISH bans 42; EXEC")...)
		check(b, err)
		replied := time.Now()
		probing.Wait()
		var spread, lag time.Duration
		for _, r := range regions {
			first, last := r.collect(b)
			spread = max(spread, last.Sub(first))
			lag = max(lag, last.Sub(replied))
		}
		spreads = append(spreads, spread)
		lags = append(lags, lag)
	}
	var quiet, busy float64
	for _, r := range regions {
		quiet = max(quiet, millisAt(r.reads[false], 0.99))
		busy = max(busy, millisAt(r.reads[true], 0.99))
	}
	b.ReportMetric(millisAt(spreads, 0.5), "ms-fan-out-median")
	b.ReportMetric(millisAt(spreads, 1), "ms-fan-out-max")
	b.ReportMetric(millisAt(lags, 0.5), "ms-after-reply-median")
	b.ReportMetric(quiet, "ms-read-p99-quiet")
	b.ReportMetric(busy, "ms-read-p99")
}

func millisAt(times []time.Duration, quantile float64) float64 {
	slices.Sort(times)
	return times[int(quantile*float64(len(times)-1))].Seconds() * 1000
}

func benchmarkAddresses(b *testing.B) (addresses []string) {
	if strings.Contains(*placeFlag, ":") {
		return []string{*placeFlag}
	}
	geography, err := geo.Load(*placeFlag)
	check(b, err)
	c, err := devcluster.Start(b.Context(), devcluster.Options{
		Binary: harness.Perch(), Dir: b.TempDir(), Geography: geography, NoSlowSync: true, ServeArgs: []string{"--memory", "8GiB"},
	})
	check(b, err)
	b.Cleanup(func() { check(b, c.Stop()) })
	for _, n := range c.Config().Nodes {
		addresses = append(addresses, n.Client)
	}
	return addresses
}

func mustDial(b *testing.B, address string) *conn {
	c, err := dial(b, "tcp", address)
	check(b, err)
	b.Cleanup(func() { _ = c.Close() })
	return c
}

type banRegion struct {
	address     string
	subscribers []*net.TCPConn
	reader      *conn
	reads       map[bool][]time.Duration // by whether their second had a ban
}

func newBanRegion(b *testing.B, address string) *banRegion {
	r := &banRegion{address: address, reader: mustDial(b, address), reads: map[bool][]time.Duration{}}
	for range *subscribersFlag {
		c := mustDial(b, address)
		replies, err := c.pipeline(time.Hour, []string{"SUBSCRIBE", "bans"})
		if err != nil || replies[0].failed() {
			b.Fatal(replies, err)
		}
		socket := c.Conn.(*net.TCPConn)
		control(b, socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
		r.subscribers = append(r.subscribers, socket)
	}
	return r
}

func control(b *testing.B, socket *net.TCPConn, do func(fd int) error) {
	raw, err := socket.SyscallConn()
	check(b, err)
	check(b, raw.Control(func(fd uintptr) { err = do(int(fd)) }))
	check(b, err)
}

// collect reads each subscriber's message, which must have come.
func (r *banRegion) collect(b *testing.B) (first, last time.Time) {
	var times []time.Time
	message, stamp := make([]byte, 256), make([]byte, 64)
	for _, socket := range r.subscribers {
		control(b, socket, func(fd int) error {
			_, _, _, _, err := unix.Recvmsg(fd, message, stamp, 0)
			return err
		})
		times = append(times, time.Unix((*unix.Timespec)(unsafe.Pointer(&stamp[unix.CmsgLen(0)])).Unix()))
	}
	return slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)
}

// probeAll reads a quiet key in each region 500 times, in one second. A read that another delays counts from when it was due.
func probeAll(b *testing.B, regions []*banRegion, hasBan bool) *sync.WaitGroup {
	var probing sync.WaitGroup
	for _, r := range regions {
		probing.Go(func() {
			began := time.Now()
			for i := range time.Duration(500) {
				start := began.Add(2 * i * time.Millisecond)
				if early := time.Until(start); early > 0 {
					time.Sleep(early)
					start = time.Now()
				}
				if _, err := r.reader.pipeline(patience, []string{"GET", "ban:7"}); err != nil {
					b.Error(err)
				}
				r.reads[hasBan] = append(r.reads[hasBan], time.Since(start))
			}
		})
	}
	return &probing
}
