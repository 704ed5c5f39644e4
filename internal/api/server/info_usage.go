package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/data/kv"
)

// This file has the sections of INFO that monitoring tools for Redis read.

// Holdings is what a node keeps, and the memory that it has for that.
type Holdings struct {
	Keys, Expiring int64 // estimates
	CommonKeys     int64 // those of the Keys that every node stores

	// These are in bytes.
	InMemory, OnDisk, Resident, MaxMemory int64
}

// memoryFields has sizes only with holdings. Libraries for queues ask any user's connection for the policy.
func memoryFields(h *Holdings) []infoField {
	fields := []infoField{{"maxmemory_policy", "noeviction"}}
	if h == nil {
		return fields
	}
	for _, size := range []struct {
		name  string
		bytes int64
	}{{"used_memory", h.InMemory}, {"used_memory_rss", h.Resident}, {"maxmemory", h.MaxMemory}, {"perch_used_disk", h.OnDisk}} {
		human := strings.NewReplacer(" ", "", "iB", "").Replace(humanize.IBytes(uint64(size.bytes)))
		fields = append(fields, infoField{size.name, size.bytes}, infoField{size.name + "_human", human})
	}
	return fields
}

// keyspaceFields gives no mean lifetime, which is zero in Redis too until that has been sampled.
func keyspaceFields(h *Holdings) []infoField {
	if h == nil || h.Keys == 0 {
		return nil
	}
	return []infoField{{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", h.Keys, min(h.Expiring, h.Keys))}}
}

func statsFields(stats Stats, usage diagnosis.Usage, v viewer) []infoField {
	if !v.monitors { // Misses and bytes would tell of others' keys.
		return nil
	}
	var all diagnosis.Totals
	var reads uint64
	for name, totals := range usage.ByCommand() {
		all = all.Plus(totals)
		if command := kv.Lookup([]byte(name)); command != nil && command.Kind == kv.Read {
			reads += totals.Calls - min(totals.Errors, totals.Calls)
		}
	}
	return []infoField{
		{"total_connections_received", stats.Accepted},
		{"total_commands_processed", all.Calls},
		{"total_net_input_bytes", stats.BytesReceived},
		{"total_net_output_bytes", stats.BytesSent},
		{"keyspace_hits", reads - min(stats.Misses, reads)},
		{"keyspace_misses", stats.Misses},
		{"evicted_keys", 0}, // A key that leaves memory stays on the disk.
	}
}

func waitFields(stats Stats) (fields []infoField) {
	for cause, totals := range stats.Waits {
		fields = append(fields, infoField{fmt.Sprint("perch_reads_waited_", diagnosis.Cause(cause)), fmt.Sprintf("calls=%d,usec=%d", totals.Calls, totals.Time.Microseconds())})
	}
	return fields
}

func cpuFields() []infoField {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%.6f", time.Duration(t.Nano()).Seconds()) }
	return []infoField{{"used_cpu_sys", seconds(usage.Stime)}, {"used_cpu_user", seconds(usage.Utime)}}
}

func commandFields(usage diagnosis.Usage, v viewer) (fields []infoField) {
	usage = maps.Clone(usage)
	maps.DeleteFunc(usage, func(use diagnosis.Use, _ diagnosis.Totals) bool { return !v.sees(use.User) })
	byCommand := usage.ByCommand()
	for _, name := range slices.Sorted(maps.Keys(byCommand)) {
		t := byCommand[name]
		if t.Calls == 0 {
			continue
		}
		usec := t.Time.Microseconds()
		line := fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=0,failed_calls=%d", t.Calls, usec, float64(usec)/float64(t.Calls), t.Errors)
		fields = append(fields, infoField{"cmdstat_" + strings.ToLower(name), line})
	}
	return fields
}
