package admin

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/replica"
)

func TestStatusShowsClocks(t *testing.T) {
	good := Clock{Source: clocktrust.DaemonSource, ErrorMS: 0.25, ReadWaitMS: 0.5}
	for want, other := range map[string]Clock{
		"±0.25 ms":                       good,
		"chronyd is not synchronised":    {Source: clocktrust.DaemonSource, Fault: "chronyd is not synchronised"},
		"slower until all agree":         {Source: clocktrust.OffsetSource, ErrorMS: 50, ReadWaitMS: 50},
		`put clock_source = "daemon" in`: {Source: clocktrust.NoSource, Fault: "unset"},
	} {
		s := Survey{Nodes: []NodeStatus{{Name: "a", Clock: good}, {Name: "b", Clock: other}}}
		var out strings.Builder
		if err := s.Print(&out); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("there is no %q in this (%v):\n%s", want, err, &out)
		}
	}
}

func TestMetricsShowTheClock(t *testing.T) {
	clock := clocktrust.Status{Source: clocktrust.DaemonSource, Error: time.Millisecond, Wait: 2 * time.Millisecond}
	scraped := httptest.NewRecorder()
	metricsHandler(fakeNode{view: View{Replica: &replica.Status{Clock: clock}}}).ServeHTTP(scraped, httptest.NewRequest("GET", "/metrics", nil))
	for _, want := range []string{
		`perch_clock_bounded{source="daemon"} 1`, `perch_clock_error_seconds{source="daemon"} 0.001`, `perch_clock_read_wait_seconds 0.002`,
	} {
		if !strings.Contains(scraped.Body.String(), want) {
			t.Errorf("there is no %s", want)
		}
	}
}
