package compat

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/devcluster"
)

var (
	// -measure makes the figures in docs/sentinel.md and journal/sentinel.md. It gains no speed, and is off because it
	// is a measurement that other work on the machine disturbs. Pass it to renew those figures.
	measure       = flag.Duration("measure", 0, "measure each stock client's reads for this long, on kestrel")
	measureClocks = flag.Duration("clocks", time.Millisecond, "max_clock_offset for the measurement; with 0, held reads wait long")
	measureRegion = flag.String("region", "apn", "where the measured clients run")
)

// TestMeasureStockClients gives the figures in docs/sentinel.md. Each client's reads are timed while
// it runs alone. Then all run together, through a stop and a freeze of their region's only node.
func TestMeasureStockClients(t *testing.T) {
	if *measure == 0 {
		t.Skip("give -measure 10s")
	}
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: filepath.Join(programs, "perch"), Dir: t.TempDir(), MaxClockOffset: *measureClocks,
		NoSlowSync: true, ServeArgs: []string{"--memory", "1GiB"},
	})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Stop()) })
	s := newStage(t, cluster, cluster.Config(), job{Region: *measureRegion, Recent: 2000})
	rows := map[string]string{}
	for _, client := range stockClients {
		rows[client] = s.timeReads(client)
	}

	for _, client := range stockClients {
		s.drivers = append(s.drivers, startDrivers(t, s.fullJob(client), client)...)
	}
	s.awaitClientsAt(s.home()...)
	var others []string
	for _, n := range s.file.Nodes {
		others = append(others, n.Name)
	}
	stopped := time.Now()
	s.stopAndReturn(others...)
	frozen := time.Now()
	time.Sleep(time.Second) // so that the requests in flight at the freeze count for it
	s.freeze()
	s.finish()

	fmt.Printf("| client | a second | read p50 | read p99 | PING p99 | over PING | write p99 | SIGTERM: twice, failed reads, failed writes | freeze: the same |\n")
	for _, d := range s.drivers {
		atStop := s.harm(d, stopped)
		atFreeze := s.harm(d, frozen)
		for i := range atStop {
			atStop[i] -= atFreeze[i]
		}
		fmt.Printf("| %s | %s | %v | %v |\n", d.Client, rows[d.Client], atStop, atFreeze)
	}
	load, _ := os.ReadFile("/proc/loadavg") // empty on other systems
	fmt.Println("load average:", strings.TrimSpace(string(load)))
}

func (s *stage) fullJob(client string) job {
	j := s.job
	j.Rate = 2200
	if client == "redis-py" {
		j.Rate = 550 // its threads share one processor
	}
	return j
}

func (s *stage) timeReads(client string) (row string) {
	const warmUp = 5 * time.Second
	j := s.fullJob(client)
	j.Pings = true
	for _, d := range startDrivers(s.T, j, client) {
		from := time.Now().Add(warmUp)
		time.Sleep(warmUp)
		before := s.workElsewhere(nil)[s.master()]
		time.Sleep(*measure)
		s.Logf("%s: its node went from %s to %s", client, before, s.workElsewhere(nil)[s.master()])
		d.stop()
		reads, failed := d.since(from, "read")
		writes, _ := d.since(from, "write")
		pings, _ := d.since(from, "ping")
		if twice := s.audit(d, time.Time{}); twice > 0 || len(failed) > 0 {
			s.Errorf("%s, with no fault: %d writes applied twice; reads: %s", client, twice, describe(failed))
		}
		ms := func(requests []request, percent int) float64 { return percentile(requests, percent).Seconds() * 1000 }
		row = fmt.Sprintf("%.0f | %.2f | %.2f | %.2f | %.2f | %.0f", float64(len(reads)+len(writes))/measure.Seconds(),
			ms(reads, 50), ms(reads, 99), ms(pings, 99), ms(reads, 99)-ms(pings, 99), ms(writes, 99))
	}
	return row
}

// harm counts the writes applied twice, the failed reads and the failed writes since a time.
func (s *stage) harm(d *driver, from time.Time) [3]int {
	_, failedReads := d.since(from, "read")
	_, failedWrites := d.since(from, "write")
	return [3]int{s.audit(d, from), len(failedReads), len(failedWrites)}
}
