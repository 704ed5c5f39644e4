package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/replica/monitor"
)

// Plan is the planner's account of a range.
type Plan struct {
	Traffic        []Rate  `json:"traffic"`
	WriteLatencyMS float64 `json:"write_latency_ms"` // predicted, for the worst placed writer
	BudgetMS       float64 `json:"budget_ms"`
	ReadWaitMS     float64 `json:"read_wait_ms"`     // predicted, for a read that meets a write
	Behind         string  `json:"behind,omitempty"` // the earlier writes that slow these, if any
	StopTimes      string  `json:"stop_times"`
	Reason         string  `json:"reason"`
	OverBudget     string  `json:"over_budget,omitempty"` // why, if it is
}

// Rate is one region's use of a range.
type Rate struct {
	Region string  `json:"region"`
	Reads  float64 `json:"reads_per_second"`
	Writes float64 `json:"writes_per_second"`
}

func describeRoster(r *replica.Status) (ranges []Range) {
	accounts := map[roster.Span]planner.Account{}
	for _, a := range r.Accounts {
		accounts[a.Span] = a
	}
	for i, keys := range r.Roster {
		span := roster.Span{Start: keys.Start}
		if i+1 < len(r.Roster) {
			span.End = r.Roster[i+1].Start
		}
		var plan *Plan
		if a, ok := accounts[span]; ok && a.Of.SameSetting(keys) { // one that has just changed has none yet
			plan = describePlan(a)
		}
		ranges = append(ranges, Range{
			Start: printable(span.Start), End: printable(span.End), Responders: keys.Responders,
			Pinned: keys.Pinned, StrictBudgetMS: milliseconds(keys.Budget), Plan: plan,
		})
	}
	return ranges
}

func describePlan(a planner.Account) *Plan {
	p := &Plan{WriteLatencyMS: milliseconds(a.Latency), BudgetMS: milliseconds(a.Budget), Reason: a.Reason, OverBudget: a.OverBudget}
	p.ReadWaitMS = milliseconds(a.Wait)
	p.Behind = a.Behind
	p.StopTimes = a.StopTimes
	for _, rate := range a.Traffic {
		p.Traffic = append(p.Traffic, Rate(rate))
	}
	return p
}

func (r Range) bounds() (from, upTo string) {
	bound := func(key, open string) string {
		if key == "" {
			return open
		}
		return `"` + key + `"`
	}
	return bound(r.Start, "the start"), bound(r.End, "the end")
}

func (r Range) responders() string {
	text := strings.Replace(strings.Join(r.Responders, " "), "*", "every node", 1)
	if r.Pinned {
		text += " (pinned)"
	}
	if r.StrictBudgetMS > 0 {
		text += fmt.Sprintf(" (strict budget of %.0f ms)", r.StrictBudgetMS)
	}
	return text
}

// rosterRows lists the ranges, and then those that are over budget.
func (s *Survey) rosterRows() [][]string {
	rows := [][]string{{"KEYS FROM", "UP TO", "RESPONDERS"}}
	var over [][]string
	for _, r := range s.Roster {
		from, upTo := r.bounds()
		rows = append(rows, []string{from, upTo, r.responders()})
		if r.Plan != nil && r.Plan.OverBudget != "" {
			over = append(over, nil, []string{fmt.Sprintf("Over budget, from %s up to %s: %s.", from, upTo, r.Plan.OverBudget)})
		}
	}
	return append(rows, over...)
}

// PrintRoster explains each range.
func (s *Survey) PrintRoster(w io.Writer) error {
	var rows [][]string
	for _, r := range s.Roster {
		from, upTo := r.bounds()
		rows = append(rows, nil, []string{fmt.Sprintf("From %s up to %s: %s", from, upTo, r.responders())})
		if r.Plan != nil {
			rows = append(rows, r.Plan.rows()...)
		}
	}
	if s.Placement != nil {
		rows = append(rows, s.Placement.rows(s.Leader)...)
	}
	return printTable(w, rows[1:])
}

// Placement is the leader's account of why it leads.
type Placement struct {
	CostsMS   map[string]float64 `json:"costs_ms"` // of each voter that could lead
	MarginMS  float64            `json:"margin_ms"`
	ByTraffic bool               `json:"by_traffic"`
}

func describePlacement(p monitor.Placement) *Placement {
	if len(p.Costs) == 0 {
		return nil
	}
	described := &Placement{CostsMS: map[string]float64{}, MarginMS: milliseconds(p.Margin), ByTraffic: p.ByTraffic}
	for node, cost := range p.Costs {
		described.CostsMS[string(node)] = milliseconds(cost)
	}
	return described
}

func (p *Placement) rows(leader string) [][]string {
	nodes := slices.Sorted(maps.Keys(p.CostsMS))
	slices.SortStableFunc(nodes, func(a, b string) int { return cmp.Compare(p.CostsMS[a], p.CostsMS[b]) })
	var costs []string
	for _, node := range nodes {
		costs = append(costs, fmt.Sprintf("%s %.0f", node, p.CostsMS[node]))
	}
	basis := "writes from all voters alike, as too few writes have been seen or a voter is missing"
	if p.ByTraffic {
		basis = "the writes of the last 30 s"
	}
	return [][]string{
		nil,
		{"Leader: " + leader},
		{"  rule", fmt.Sprintf("it hands over to a healthy voter whose cost is lower by %.0f ms", p.MarginMS)},
		{"  cost", "the latency of the slowest 5% of writes, plus half the mean of all, with their stop times"},
		{"  for", basis},
		{"  in ms", strings.Join(costs, ", ")},
	}
}

func (p *Plan) rows() [][]string {
	rows := [][]string{{"  why", p.Reason}}
	if len(p.Traffic) == 0 {
		return rows
	}
	var reads, writes []string
	for _, rate := range p.Traffic {
		reads = append(reads, fmt.Sprintf("%s %s", rate.Region, roughly(rate.Reads)))
		writes = append(writes, fmt.Sprintf("%s %s", rate.Region, roughly(rate.Writes)))
	}
	latency := fmt.Sprintf("%.0f ms at worst, of a budget of %.0f ms", p.WriteLatencyMS, p.BudgetMS)
	if p.OverBudget != "" {
		latency = p.OverBudget
	}
	rows = append(rows,
		[]string{"  reads/s", strings.Join(reads, ", ")},
		[]string{"  writes/s", strings.Join(writes, ", ")},
		[]string{"  a write", latency})
	if p.Behind != "" {
		rows = append(rows, []string{"  log order", p.Behind})
	}
	return append(rows,
		[]string{"  a read", fmt.Sprintf("waits for %.0f ms at most, if it meets a write", p.ReadWaitMS)},
		[]string{"  stop times", p.StopTimes})
}

// roughly keeps a small rate from looking like none.
func roughly(rate float64) string {
	if rate < 10 {
		return fmt.Sprintf("%.2g", rate)
	}
	return fmt.Sprintf("%.0f", rate)
}
