package server

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/policy/contacts"
	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/version"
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
	v := c.viewer()
	wants := func(section string) bool { return isWanted(section, args[1:]) }
	var holdings *Holdings
	mayAsk := v.monitors && c.server.options.Holdings != nil // They are sums over every user's keys.
	if mayAsk && (wants("Memory") || wants("Keyspace")) {
		holdings = new(c.server.options.Holdings()) // before the turn, since it may read the disk
		if c.server.isPartial() && wants("Keyspace") {
			holdings.Keys = c.server.estimateAtPeer()
		}
		c.order.ForgetTime()
	}
	defer c.takeTurn(c.server.inquiries).End() // it visits every connection, and delays new ones meanwhile
	var text []byte
	for _, section := range c.server.infoSections(c.port, v, holdings, wants) {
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

// isWanted leaves the counts of commands out unless they are asked for, as Redis does.
func isWanted(section string, names [][]byte) bool {
	isUsual := section != "Commandstats"
	if len(names) == 0 {
		return isUsual
	}
	upper := strings.ToUpper(section)
	return slices.ContainsFunc(names, func(name []byte) bool {
		if resp.Is(name, "DEFAULT") {
			return isUsual
		}
		return resp.Is(name, upper) || resp.Is(name, "ALL") || resp.Is(name, "EVERYTHING")
	})
}

func (s *Server) infoSections(port Port, v viewer, holdings *Holdings, isWanted func(section string) bool) []infoSection {
	now, stats := s.options.Backend.Now(), s.Stats()
	var usage diagnosis.Usage
	if v.monitors && isWanted("Stats") || isWanted("Commandstats") {
		usage = s.Usage()
	}
	sections := []infoSection{
		{"Server", []infoField{
			{"redis_version", resp.RedisVersion},
			{"perch_version", version.Name()},
			{"redis_mode", port.mode()},
			{"process_id", os.Getpid()},
			{"uptime_in_seconds", int64((now.Mono - s.started.Mono) / time.Second)},
		}},
		{"Clients", []infoField{
			{"connected_clients", stats.Connections},
			{"maxclients", s.options.MaxConnections},
			{"rejected_connections", stats.Rejected},
		}},
		{"Memory", memoryFields(holdings)},
		{"Persistence", []infoField{{"loading", 0}}},
		{"Stats", statsFields(stats, usage, v)},
		{"Replication", s.replicationFields(port)},
		{"CPU", cpuFields()},
		{"Commandstats", commandFields(usage, v)},
		{"Keyspace", keyspaceFields(holdings)},
		{"Waits", waitFields(stats)},
		{"Notifications", s.notifyFields()},
		{"Lending", s.lendingFields()},
		{"Perch", s.perchFields(now, stats)},
	}
	return slices.DeleteFunc(sections, func(section infoSection) bool { return !isWanted(section.name) })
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
	var members contacts.List
	if o.Members != nil {
		members = o.Members()
	}
	var backup wire.NodeID
	if len(status.Backups) > 0 {
		backup = status.Backups[0]
	}
	return []infoField{
		{"perch_node", o.Node},
		{"perch_region", o.Region},
		{"perch_cluster", o.Cluster},
		{"perch_cluster_id", fmt.Sprintf("%016x", status.Cluster)},
		{"perch_addresses", strings.Join(o.Addresses, ",")},
		{"perch_members", members},
		{"perch_era", fmt.Sprintf("%x", uint64(status.Lead.Ballot.Era))},
		{"perch_leader", status.Leader},
		{"perch_backup", backup},
		{"perch_ballot", status.Lead.Ballot.Round},
		{"perch_lease", lease},
		{"perch_ready", flag(func() bool { return status.Ready })},
		{"perch_drained", flag(func() bool { return status.Drained })},
		{"perch_lease_lapses", status.Counters.LeaseLapses},
		{"perch_lease_timed", flag(func() bool { return status.Horizons.IsTimed })},
		{"perch_horizon_us", status.Horizons.Offered.Microseconds()},
		{"perch_horizon_lead_us", status.Horizons.Lead.Microseconds()},
		{"perch_horizon_fallbacks", status.Horizons.Fallbacks},
		{"perch_horizon_reads_waited", status.Counters.Doubts.Reads},
		{"perch_horizon_wait_us", status.Counters.Doubts.Waited.Microseconds()},
		{"perch_carries_writes", int64(status.Pace.Carries)},
		{"perch_allowed_writes", int64(status.Pace.Allowed)},
		{"perch_debt_us", status.Pace.Debt.Microseconds()},
		{"perch_backlogged", strings.Join(status.Backlogged(), ",")},
		{"perch_warming", flag(o.Warming)},
		{"perch_beyond_memory", flag(o.Overflows)},
		{"perch_share", status.Share},
		{"perch_bin_seed", fmt.Sprintf("%x", o.Machine.Spreading().Seed)},
		{"perch_clock", clock},
		{"perch_clock_source", status.Clock.Source},
		{"perch_clock_bound_us", status.Clock.Error.Microseconds()},
		{"perch_clock_read_wait_us", status.Clock.Wait.Microseconds()},
		{"perch_clock_fault", status.Clock.Fault},
		{"perch_writes_stamped", status.Counters.Stamped},
		{"perch_writes_announced", status.Counters.Announced},
		{"perch_position", o.Machine.Position()},
		{"perch_trail", logid.Trail{Through: min(cmp.Or(o.Machine.LastWriteSlot(), status.Chosen), status.Chosen), Runs: status.Lineage}},
		{"perch_tick", o.Machine.Tick()},
		{"perch_writes", stats.Writes},
		{"perch_pops_owed", stats.Pops.Owed},
		{"perch_pops_put_back", stats.Pops.PutBack},
		{"perch_pops_given_up", stats.Pops.GivenUp},
		{"perch_pops_held", stats.PopsHeld},
		{"perch_pops_expired", stats.PopsExpired},
		{"perch_reads_local", stats.ReadsLocal},
		{"perch_reads_held", stats.ReadsHeld},
		{"perch_reads_forwarded", stats.ReadsForwarded},
		{"perch_reads_refused", stats.ReadsRefused},
	}
}
