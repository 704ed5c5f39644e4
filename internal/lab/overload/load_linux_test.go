package overload

import (
	"bufio"
	"bytes"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

const (
	// Answers are counted in steps of this length.
	step     = 250 * time.Millisecond
	maxSteps = 2000

	// A request that could not be sent for this long is given up, as its client would.
	giveUp = 100 * time.Millisecond
)

// A load is open loop: it sends at its rate whatever comes back. Each request is
// tagged with the time at which it was due.
type load struct {
	command, value string // a GET has no value
	keys           int
	start          time.Time

	rate    atomic.Uint64 // requests a second on each connection, as float bits
	conns   []net.Conn
	running sync.WaitGroup
	steps   [maxSteps]struct{ answered, failed, waited atomic.Int64 }
	broken  atomic.Int64 // connections
}

func (l *load) connect(address string) error {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		l.conns = append(l.conns, conn)
		l.running.Go(func() { l.send(conn) })
		l.running.Go(func() { l.receive(conn) })
	}
	return err
}

func (l *load) setRate(total float64) { l.rate.Store(math.Float64bits(total / float64(len(l.conns)))) }

func (l *load) close() {
	l.setRate(float64(100 * len(l.conns))) // so that each sender soon notices
	for _, conn := range l.conns {
		_ = conn.Close()
	}
	l.running.Wait()
}

func (l *load) send(conn net.Conn) {
	var out []byte
	for last, owed := time.Since(l.start), rand.Float64(); ; {
		rate := math.Float64frombits(l.rate.Load())
		// Sending costs the generator a system call, so with many connections it is rare.
		pause := max(2*time.Millisecond, time.Duration(len(l.conns))*5*time.Microsecond)
		time.Sleep(pause)
		now := time.Since(l.start)
		owed, last = owed+rate*min(now-last, giveUp).Seconds(), now
		tag := strconv.AppendInt(nil, int64(now), 10)
		for out = out[:0]; owed >= 1; owed-- {
			out = l.appendRequest(out, tag)
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

func (l *load) appendRequest(out, tag []byte) []byte {
	var key [20]byte
	out = resp.AppendArray(out, 4+min(len(l.value), 1))
	out = resp.AppendBulk(resp.AppendBulk(out, "TAGGED"), tag)
	out = resp.AppendBulk(resp.AppendBulk(out, l.command), strconv.AppendInt(key[:0], rand.Int64N(int64(l.keys)), 10))
	if l.value != "" {
		out = resp.AppendBulk(out, l.value)
	}
	return out
}

func (l *load) receive(conn net.Conn) {
	defer l.broken.Add(1)
	in := bufio.NewReaderSize(conn, 16<<10)
	var now, answered, failed, waited int64
	for n := 0; ; n++ {
		if in.Buffered() == 0 || n%64 == 0 {
			s := &l.steps[min(now/int64(step), maxSteps-1)]
			s.answered.Add(answered)
			s.failed.Add(failed)
			s.waited.Add(waited)
			if _, err := in.Peek(1); err != nil {
				return
			}
			now, answered, failed, waited = int64(time.Since(l.start)), 0, 0, 0
		}
		due, ok, err := readReply(in)
		if err != nil {
			return
		} else if ok {
			answered, waited = answered+1, waited+max(now-due, 0)
		} else {
			failed++
		}
	}
}

// readReply reads the array of a tag and a simple reply.
func readReply(in *bufio.Reader) (tag int64, ok bool, err error) {
	var line []byte
	for i := range 4 {
		if line, err = in.ReadSlice('\n'); err != nil {
			return 0, false, err
		}
		if line = bytes.TrimSuffix(line, []byte("\r\n")); i == 2 {
			tag, _ = resp.ParseInt(line)
		}
	}
	ok = line[0] != '-'
	if size, _ := resp.ParseInt(line[1:]); line[0] == '$' && size >= 0 {
		_, err = in.Discard(int(size) + 2)
	}
	return tag, ok, err
}

// A sample is what came back during some time.
type sample struct {
	answered, failed float64 // a second
	latency          time.Duration
}

// sample waits for d to pass, and for the last answers to be counted.
func (l *load) sample(d time.Duration) sample {
	from := int(time.Since(l.start)/step) + 1
	to := from + int(d/step)
	time.Sleep(time.Until(l.start.Add(time.Duration(to)*step + 10*time.Millisecond)))
	return l.between(from, to)
}

func (l *load) between(from, to int) sample {
	var answered, failed, waited int64
	for i := from; i < to; i++ {
		s := &l.steps[i]
		answered, failed, waited = answered+s.answered.Load(), failed+s.failed.Load(), waited+s.waited.Load()
	}
	seconds := (time.Duration(to-from) * step).Seconds()
	return sample{float64(answered) / seconds, float64(failed) / seconds, time.Duration(waited / max(answered, 1))}
}
