package verify

import (
	"fmt"
	"html"
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
)

const (
	columns        = 80 // in a terminal
	stepsPerColumn = 15
	steps          = columns * stepsPerColumn

	// Latency is drawn on a logarithmic scale of this many decades from fastest.
	fastest = 100 * time.Microsecond
	decades = 5
)

// A timeline shows, for each moment, the slowest read and write that began then.
// A percentile would hide the one request that a fault caught.
type timeline struct {
	events        []Event
	length        time.Duration
	reads, writes [steps]time.Duration
	failures      [steps]int // refused or unknown
}

func newTimeline(events []Event, length time.Duration) *timeline {
	return &timeline{events: events, length: length}
}

func (t *timeline) step(at time.Duration) int { return min(steps-1, int(at*steps/t.length)) }

func (t *timeline) add(op history.Op) {
	i, took := t.step(time.Duration(op.Call)), time.Duration(op.Return-op.Call)
	switch {
	case op.Outcome != history.Done:
		t.failures[i]++
	case isRead(op):
		t.reads[i] = max(t.reads[i], took)
	default:
		t.writes[i] = max(t.writes[i], took)
	}
}

// height places a latency on the scale, from 0 to 1.
func height(d time.Duration) float64 {
	return min(1, math.Log10(float64(max(d, fastest))/float64(fastest))/decades)
}

func (t *timeline) sparklines() string {
	blank := func() []rune { return slices.Repeat([]rune{' '}, columns) }
	latency := func(series []time.Duration) string {
		bars, row := []rune("▁▂▃▄▅▆▇█"), blank()
		for c := range row {
			if worst := slices.Max(series[c*stepsPerColumn:][:stepsPerColumn]); worst > 0 {
				row[c] = bars[int(height(worst)*float64(len(bars)-1)+0.5)]
			}
		}
		return fmt.Sprintf("%s worst %v", string(row), slices.Max(series).Round(fastest))
	}
	failed, faulty := blank(), blank()
	for i, n := range t.failures {
		if n > 0 {
			failed[i/stepsPerColumn] = 'x'
		}
	}
	for _, e := range t.events {
		for i := t.step(e.Start); i <= t.step(e.End); i++ {
			faulty[i/stepsPerColumn] = '━'
		}
	}
	return fmt.Sprintf("reads  %s\nwrites %s\nfailed %s\nfaults %s\n       0s%*v\n",
		latency(t.reads[:]), latency(t.writes[:]), string(failed), string(faulty), columns-2, t.length.Round(time.Second))
}

func (t *timeline) listEvents() (text string) {
	for _, e := range t.events {
		text += fmt.Sprintf("%.3fs to %.3fs: %v\n", e.Start.Seconds(), e.End.Seconds(), e)
	}
	return text
}

// The picture's plot, in pixels. One step is one pixel wide.
const (
	plotLeft, plotTop = 60, 30
	plotHeight        = 300
	plotBottom        = plotTop + plotHeight
)

// svg draws latencies over bands for the faults. Pointing at a band names it.
func (t *timeline) svg() []byte {
	out := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="11">
<rect width="100%%" height="100%%" fill="white"/>
<text x="%d" y="18" font-size="13">Slowest <tspan fill="#0072b2">read</tspan> and <tspan fill="#d55e00">write</tspan> begun at each moment. Black marks: refused or unknown. Grey bands: faults.</text>
`, plotLeft+steps+40, plotBottom+150, plotLeft)
	out = t.drawFaults(t.drawAxes(out))
	out = drawSeries(drawSeries(out, t.reads[:], "#0072b2"), t.writes[:], "#d55e00")
	for i, n := range t.failures {
		if n > 0 {
			out = fmt.Appendf(out, `<rect x="%d" y="%d" width="1" height="6"/>`+"\n", plotLeft+i, plotTop)
		}
	}
	return append(out, "</svg>\n"...)
}

func plotY(d time.Duration) float64 { return plotBottom - height(d)*plotHeight }

func (t *timeline) drawAxes(out []byte) []byte {
	for i, d := 0, fastest; i <= decades; i, d = i+1, d*10 {
		out = fmt.Appendf(out, `<path d="M%d %.0fh%d" stroke="#ddd"/><text x="%d" y="%.0f" text-anchor="end">%v</text>`+"\n",
			plotLeft, plotY(d), steps, plotLeft-6, plotY(d)+4, d)
	}
	for i := 0; i <= steps; i += steps / 10 {
		out = fmt.Appendf(out, `<text x="%d" y="%d" text-anchor="middle">%v</text>`+"\n",
			plotLeft+i, plotBottom+14, (t.length * time.Duration(i) / steps).Round(100*time.Millisecond))
	}
	return out
}

func (t *timeline) drawFaults(out []byte) []byte {
	const labelWidth, mostLabels = 12, steps / 12
	free := 0 // the first x at which a label would not cover the last
	for _, e := range t.events {
		x := plotLeft + t.step(e.Start)
		out = fmt.Appendf(out, `<rect x="%d" y="%d" width="%d" height="%d" opacity="0.12"><title>%.1fs: %s</title></rect>`+"\n",
			x, plotTop, max(1, t.step(e.End)-t.step(e.Start)), plotHeight, e.Start.Seconds(), html.EscapeString(e.String()))
		x = max(x, free)
		if len(t.events) <= mostLabels {
			out = fmt.Appendf(out, `<text transform="translate(%d %d) rotate(90)">%s</text>`+"\n", x, plotBottom+22, html.EscapeString(e.Fault+" "+e.Target))
			free = x + labelWidth
		}
	}
	return out
}

func drawSeries(out []byte, series []time.Duration, colour string) []byte {
	out = fmt.Appendf(out, `<path fill="none" stroke="%s" stroke-width="2" stroke-linecap="round" d="`, colour)
	for i, d := range series {
		if d > 0 {
			out = fmt.Appendf(out, "M%d %.1fh0", plotLeft+i, plotY(d))
		}
	}
	return append(out, "\"/>\n"...)
}
