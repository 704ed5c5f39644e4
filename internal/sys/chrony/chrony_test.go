package chrony

import (
	"fmt"
	"strings"
	"testing"
	"time"

	chronyc "github.com/facebook/time/ntp/chrony"

	"github.com/perchdb/perch/internal/lab/chronytest"
	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

const ms = time.Millisecond

func monitor(t *testing.T, d *chronytest.Daemon) *Monitor {
	m := NewMonitor(d.Address, clock.New(clock.Skew{}).Now)
	go m.Run(t.Context())
	return m
}

// await returns the first reading whose fault has the given text, or that has none.
func await(t *testing.T, m *Monitor, fault string) clocktrust.Reading {
	t.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * ms) {
		r := m.Latest()
		if r.At.Mono != 0 && strings.Contains(r.Fault, fault) && (r.Fault == "") == (fault == "") {
			return r
		}
	}
	t.Fatalf("no reading had the fault %q; the last is %+v", fault, m.Latest())
	return clocktrust.Reading{}
}

func TestReadingHoldsTheServersTime(t *testing.T) {
	t.Parallel()
	const ahead, admitted = 300 * ms, 20 * ms
	m := monitor(t, chronytest.Start(t, chronytest.Follow(chronytest.OddServer(t, ahead, admitted))))
	r := await(t, m, "")
	for end := time.Now().Add(time.Minute); r.Error > 3*admitted; r = await(t, m, "") {
		if time.Now().After(end) {
			t.Fatalf("the error stays at %v", r.Error)
		}
		time.Sleep(10 * ms)
	}
	if (r.Correction-ahead).Abs() > r.Error || r.Error < admitted-ms {
		t.Errorf("the server is %v ahead, give or take %v, but the reading is %+v", ahead, admitted, r)
	}
}

func TestDaemonWithoutASourceGivesNoBound(t *testing.T) {
	t.Parallel()
	server := chronytest.Start(t, chronytest.Serve...)
	client := chronytest.Start(t, chronytest.Follow(server.NTPPort))
	await(t, monitor(t, server), "own clock")
	m := monitor(t, client)
	await(t, m, "")

	server.Stop()
	await(t, m, "has not heard")
	client.Restart(chronytest.Follow(server.NTPPort))
	await(t, m, "not synchronised")
	server.Restart(chronytest.Serve...)
	await(t, m, "")
}

// A burst's updates are 2 s apart, and the next comes after 64 s. The monitor's wall clock runs ahead, so that none of that is waited for.
func TestBoundOutlastsTheGapAfterABurst(t *testing.T) {
	t.Parallel()
	d := chronytest.Start(t, fmt.Sprintf("server 127.0.0.1 port %d iburst", chronytest.OddServer(t, 0, 0)))
	await(t, monitor(t, d), "")
	for ahead, fault := range map[time.Duration]string{time.Minute: "", 10 * time.Minute: staleFault} {
		m := NewMonitor(d.Address, func() wire.Time { return wire.Time{Mono: 1, Wall: time.Duration(time.Now().UnixNano()) + ahead} })
		go m.Run(t.Context())
		for m.Latest().At.Mono == 0 {
			time.Sleep(10 * ms)
		}
		if got := m.Latest().Fault; got != fault {
			t.Errorf("%v after the burst, the fault is %q, want %q", ahead, got, fault)
		}
	}
}

func TestInterpret(t *testing.T) {
	before := wire.Time{Mono: time.Hour, Wall: 1000 * time.Hour}
	after := wire.Time{Mono: before.Mono + 5*ms, Wall: before.Wall + 8*ms}
	report := chronyc.Tracking{
		RefTime: time.Unix(0, int64(after.Wall-100*time.Second)), RootDelay: 0.004, RootDispersion: 0.001,
	}
	// Half the delay, the dispersion, 15 ppm of 100 s, and the step in between.
	const want = 2*ms + ms + 1500*time.Microsecond + 3*ms
	if r := interpret(&report, 64*time.Second, before, after); r.Fault != "" || r.At != before || (r.Error-want).Abs() > time.Microsecond {
		t.Errorf("got %+v, want an error of %v", r, want)
	}
	for _, leap := range []uint16{1, 2} {
		report.LeapStatus = leap
		if r := interpret(&report, 64*time.Second, before, after); r.Fault == "" {
			t.Error("a leap second was let through")
		}
	}
}

// A report has only 24 bits for the correction, which under -x may be of any size. Near a day,
// they come in steps of 7.8 ms, and this server is halfway between two.
func TestReadingAllowsForTheRoundingOfALargeCorrection(t *testing.T) {
	t.Parallel()
	const ahead = 24*time.Hour + 3900*time.Microsecond
	m := monitor(t, chronytest.Start(t, chronytest.Follow(chronytest.OddServer(t, ahead, 0))))
	for range 40 {
		if r := await(t, m, ""); (r.Correction - ahead).Abs() > r.Error {
			t.Fatalf("the server is %v ahead, but the reading says %v, give or take %v", ahead, r.Correction, r.Error)
		}
		time.Sleep(pollInterval)
	}
}
