package admin

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/clocktrust"
)

// Clock is what a node knows of its clock's error, and what that costs its reads.
type Clock struct {
	Source string `json:"source"` // "daemon", "max_clock_offset" or "none"

	// ErrorMS is the daemon's error, or else max_clock_offset. ReadWaitMS is about the longest
	// that it makes a read wait if it meets a write. Both are zero if Fault is set.
	ErrorMS    float64 `json:"error_ms"`
	ReadWaitMS float64 `json:"read_wait_ms"`

	// Fault says why there is no bound. A read then waits for all of a write's flight.
	Fault string `json:"fault,omitempty"`

	// AheadMS is set if the clock seems outside its bound, but by too little to be distrusted. It may be negative.
	AheadMS float64 `json:"ahead_ms,omitempty"`
}

func describeClock(c clocktrust.Status) Clock {
	return Clock{
		Source: c.Source, ErrorMS: milliseconds(c.Error), ReadWaitMS: milliseconds(c.Wait),
		Fault: c.Fault, AheadMS: milliseconds(c.Ahead),
	}
}

func (c Clock) bound() string {
	switch {
	case c.Source == "":
		return "-"
	case c.Fault != "":
		return "no bound"
	case c.Source == clocktrust.DaemonSource:
		return fmt.Sprintf("±%.3g ms", c.ErrorMS)
	}
	return fmt.Sprintf("within %g ms", c.ErrorMS)
}

func (c Clock) wait() string {
	switch {
	case c.Source == "":
		return "-"
	case c.Fault != "":
		return "whole write"
	}
	return fmt.Sprintf("%.1f ms", c.ReadWaitMS)
}

// clockNote says what is wrong with a node's clock, if its file gives it a source.
func (n NodeStatus) clockNote() string {
	const advice = "most voters', which breaks its bound: check its time service"
	switch {
	case n.Clock.AheadMS > 0:
		return fmt.Sprintf("its clock seems %.0f ms ahead of %s", n.Clock.AheadMS, advice)
	case n.Clock.AheadMS < 0:
		return fmt.Sprintf("its clock seems %.0f ms behind %s", -n.Clock.AheadMS, advice)
	case n.Clock.Source == clocktrust.DaemonSource:
		return n.Clock.Fault
	case n.BadClock:
		return "its clock is outside max_clock_offset"
	}
	return ""
}

// clockRows says what to do about files that set no bound, or bounds of both kinds.
func (s *Survey) clockRows() [][]string {
	uses := func(source string) bool {
		return slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Clock.Source == source })
	}
	switch {
	case uses(clocktrust.NoSource):
		return [][]string{
			nil,
			{"Where no clock bound is set, a read waits for all of any write to its key that is in flight, and so do the"},
			{`reads behind it. To shorten that, run chronyd on every machine, put clock_source = "daemon" in the cluster`},
			{`file, and restart the nodes one at a time. Or promise a max_clock_offset. See docs/operations.md.`},
		}
	case uses(clocktrust.DaemonSource) && uses(clocktrust.OffsetSource):
		return [][]string{nil, {"Some nodes use clock_source and others max_clock_offset. That is safe, but reads are slower until all agree."}}
	}
	return nil
}

func (s scrape) clock(c clocktrust.Status) {
	source := []string{"source", c.Source}
	s.gauge("clock_bounded", "Whether this node relies on a bound on its clock's error.", bit(c.Fault == ""), source...)
	if c.Fault == "" {
		s.gauge("clock_error_seconds", "The time daemon's error, or else max_clock_offset.", c.Error.Seconds(), source...)
		s.gauge("clock_read_wait_seconds", "About the longest that it makes a read wait if it meets a write.", c.Wait.Seconds())
	}
}
