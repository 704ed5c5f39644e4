package server

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/wire"
)

type infoSection struct {
	name   string
	fields []infoField
}

type infoField struct {
	name  string
	value any
}

func info(c *conn, args [][]byte) {
	defer c.takeTurn(c.server.inquiries).End() // it visits every connection, and delays new ones meanwhile
	var text []byte
	for _, section := range c.server.infoSections(c.port) {
		wanted := func(arg []byte) bool {
			return resp.Is(arg, strings.ToUpper(section.name)) || resp.Is(arg, "ALL") || resp.Is(arg, "DEFAULT") || resp.Is(arg, "EVERYTHING")
		}
		if len(args) > 1 && !slices.ContainsFunc(args[1:], wanted) {
			continue
		}
		if len(text) > 0 {
			text = append(text, "\r\n"...)
		}
		text = fmt.Appendf(text, "# %s\r\n", section.name)
		for _, field := range section.fields {
			text = fmt.Appendf(text, "%s:%v\r\n", field.name, field.value)
		}
	}
	c.out = c.version.AppendText(c.out, text)
}

func (s *Server) infoSections(port Port) []infoSection {
	now, stats := s.options.Backend.Now(), s.Stats()
	return []infoSection{
		{"Server", []infoField{
			{"redis_version", resp.RedisVersion},
			{"redis_mode", port.mode()},
			{"process_id", os.Getpid()},
			{"uptime_in_seconds", int64((now.Mono - s.started.Mono) / time.Second)},
		}},
		{"Clients", []infoField{
			{"connected_clients", stats.Connections},
			{"maxclients", s.options.MaxConnections},
			{"rejected_connections", stats.Rejected},
		}},
		{"Persistence", []infoField{{"loading", 0}}},
		{"Replication", s.replicationFields(port)},
		{"Notifications", s.notifyFields()},
		{"Lending", s.lendingFields()},
		{"Perch", s.perchFields(now, stats)},
	}
}

func (s *Server) perchFields(now wire.Time, stats Stats) []infoField {
	o := &s.options
	status := o.Backend.Status()
	lease := "none"
	if o.Gate.Leased(now) {
		lease = "held"
	}
	clock := "ok"
	if status.Flags.Has(wire.BadClock) {
		clock = "bad"
	}
	flag := func(holds func() bool) int {
		if holds != nil && holds() {
			return 1
		}
		return 0
	}
	var backup wire.NodeID
	if len(status.Backups) > 0 {
		backup = status.Backups[0]
	}
	return []infoField{
		{"perch_node", o.Node},
		{"perch_region", o.Region},
		{"perch_leader", status.Leader},
		{"perch_backup", backup},
		{"perch_ballot", status.Lead.Ballot.Round},
		{"perch_lease", lease},
		{"perch_lease_lapses", status.Counters.LeaseLapses},
		{"perch_backlogged", strings.Join(status.Backlogged(), ",")},
		{"perch_warming", flag(o.Warming)},
		{"perch_beyond_memory", flag(o.Overflows)},
		{"perch_clock", clock},
		{"perch_clock_source", status.Clock.Source},
		{"perch_clock_bound_us", status.Clock.Error.Microseconds()},
		{"perch_clock_read_wait_us", status.Clock.Wait.Microseconds()},
		{"perch_clock_fault", status.Clock.Fault},
		{"perch_writes_stamped", status.Counters.Stamped},
		{"perch_position", o.Machine.Position()},
		{"perch_tick", o.Machine.Tick()},
		{"perch_writes", stats.Writes},
		{"perch_reads_local", stats.ReadsLocal},
		{"perch_reads_held", stats.ReadsHeld},
		{"perch_reads_forwarded", stats.ReadsForwarded},
		{"perch_reads_refused", stats.ReadsRefused},
	}
}
