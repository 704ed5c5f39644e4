// Package chrony asks the machine's chronyd how wrong the wall clock may be (R17).
//
// It asks for the report that `chronyc tracking` prints, over the command port that chronyd
// opens on loopback by default. That needs no privilege. A goroutine asks twenty times a second
// and leaves each answer in memory, so neither reads nor the protocol's loop wait for chronyd.
package chrony

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	chronyc "github.com/facebook/time/ntp/chrony"

	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	pollInterval = 50 * time.Millisecond
	timeout      = 200 * time.Millisecond

	// chronyd goes on calling itself synchronised long after its sources have gone. It counts
	// as stale once it has missed this many updates, and staleSlack has passed too.
	staleUpdates = 8
	staleSlack   = 5 * time.Second
	staleFault   = "chronyd has not heard from its sources of late"

	// By default chronyd assumes that a crystal wanders by 1 ppm between updates. This adds
	// the 15 ppm that NTP assumes.
	wander = 15e-6

	// A report's numbers have 24 significant bits. That matters for a large correction, such
	// as chronyd -x keeps for good: one of a day is rounded by up to 4 ms.
	rounding = 1.0 / (1 << 23)
)

// Values in a tracking report.
const (
	leapNormal         = 0
	leapUnsynchronised = 3

	referenceLocal  = 0x7F7F0101
	referenceManual = 0x4D414E55
)

// A Monitor keeps chronyd's latest reading.
type Monitor struct {
	address string
	now     func() wire.Time
	latest  atomic.Pointer[clocktrust.Reading]

	conn   net.Conn // nil after a failure, so that no late answer is taken for a new one
	client *chronyc.Client
}

// NewMonitor returns a monitor of the chronyd at a UDP address. It has no reading until it runs.
func NewMonitor(address string, now func() wire.Time) *Monitor {
	m := &Monitor{address: address, now: now}
	m.latest.Store(&clocktrust.Reading{})
	return m
}

// Latest returns the latest reading, however old. Any goroutine may call it.
func (m *Monitor) Latest() clocktrust.Reading { return *m.latest.Load() }

// Run asks for readings until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	defer m.hangUp()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		m.poll()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// poll leaves the last reading to grow old if there is no answer.
func (m *Monitor) poll() {
	before := m.now()
	report, err := ask[*chronyc.ReplyTracking](m, chronyc.NewTrackingPacket())
	if err != nil {
		m.hangUp()
		return
	}
	after := m.now()
	reading := interpret(&report.Tracking, seconds(report.LastUpdateInterval), before, after)
	if reading.Fault == staleFault { // After a burst, the last interval is 2 s and the next is 64.
		interval, err := m.askInterval()
		if err != nil {
			m.hangUp()
			return
		}
		reading = interpret(&report.Tracking, interval, before, after)
	}
	m.latest.Store(&reading)
}

// askInterval returns how often chronyd polls the source that it has selected, or zero if that has missed its last polls.
func (m *Monitor) askInterval() (time.Duration, error) {
	sources, err := ask[*chronyc.ReplySources](m, chronyc.NewSourcesPacket())
	if err != nil {
		return 0, err
	}
	for i := range int32(sources.NSources) {
		source, err := ask[*chronyc.ReplySourceData](m, chronyc.NewSourceDataPacket(i))
		if err != nil {
			return 0, err
		}
		if source.State == chronyc.SourceStateSync && source.Reachability != 0 {
			return seconds(math.Ldexp(1, int(source.Poll))), nil
		}
	}
	return 0, nil
}

func ask[Reply chronyc.ResponsePacket](m *Monitor, request chronyc.RequestPacket) (none Reply, _ error) {
	if m.conn == nil {
		conn, err := net.Dial("udp", m.address)
		if err != nil {
			return none, err
		}
		m.conn = conn
		m.client = &chronyc.Client{Connection: conn}
	}
	if err := m.conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return none, err
	}
	reply, err := m.client.Communicate(request)
	if err != nil {
		return none, err
	}
	answer, ok := reply.(Reply)
	if !ok || sequenceOf(reply) != m.client.Sequence {
		return none, errors.New("not an answer to the request")
	}
	return answer, nil
}

func sequenceOf(reply chronyc.ResponsePacket) uint32 {
	switch r := reply.(type) {
	case *chronyc.ReplyTracking:
		return r.Sequence
	case *chronyc.ReplySources:
		return r.Sequence
	case *chronyc.ReplySourceData:
		return r.Sequence
	}
	return 0
}

func (m *Monitor) hangUp() {
	if m.conn != nil {
		m.conn.Close()
		m.conn = nil
	}
}

// interpret takes a report that was made between two readings of the clocks. It dates it by
// the first, so a slow answer counts as old. If the wall clock moved in between, the report
// may be about either side of the move, and the error covers both. interval is the time between chronyd's updates.
func interpret(t *chronyc.Tracking, interval time.Duration, before, after wire.Time) clocktrust.Reading {
	correction := seconds(t.CurrentCorrection)
	sinceUpdate := after.Wall + correction - time.Duration(t.RefTime.UnixNano())
	moved := (after.Wall - before.Wall) - (after.Mono - before.Mono)

	bound := seconds(t.RootDispersion + t.RootDelay/2)
	bound += seconds(wander * sinceUpdate.Abs().Seconds())
	bound += seconds(rounding * correction.Abs().Seconds())
	bound += moved.Abs()
	r := clocktrust.Reading{At: before, Correction: correction, Error: bound, Update: t.RefTime.UnixNano()}

	switch {
	case t.LeapStatus == leapUnsynchronised:
		r.Fault = "chronyd is not synchronised"
	case t.RefID == referenceLocal || t.RefID == referenceManual:
		r.Fault = "chronyd has no source but this machine's own clock" // and yet reports no error
	case t.LeapStatus != leapNormal:
		r.Fault = "a leap second is due today"
	case sinceUpdate.Abs() > staleUpdates*interval+staleSlack:
		r.Fault = staleFault
	case t.RootDispersion < 0 || t.RootDelay < 0:
		r.Fault = "chronyd reports a negative error"
	}
	return r
}

// seconds keeps a wild value from overflowing, even when it is added to a time.
func seconds(s float64) time.Duration {
	const limit = 10 * 365 * 24 * 3600
	return time.Duration(min(max(s, -limit), limit) * float64(time.Second))
}
