package compat

import (
	"bufio"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var (
	followersFlag = flag.Int("followers", 2000, "how many BenchmarkFollowers has")
	followedFlag  = flag.Int("followed-writes", 2000, "writes a second in BenchmarkFollowers")
)

// BenchmarkFollowers has many clients of one node follow the log, or each a prefix of its own. Run it with -benchtime 20x.
// It reports the entries that they get, and the read p99 of another client of that node.
func BenchmarkFollowers(b *testing.B) {
	for _, kind := range []string{"none", "prefix", "all"} {
		b.Run(kind, func(b *testing.B) {
			address := benchmarkAddresses(b)[0]
			r := &banRegion{reader: mustDial(b, address), reads: map[bool][]time.Duration{}}
			var entries atomic.Int64
			for i := range *followersFlag {
				stream := map[string]string{"prefix": fmt.Sprintf("perch:log:player:%d:", i), "all": "perch:log"}[kind]
				if stream != "" {
					go follow(b, mustDial(b, address), stream, &entries)
				}
			}
			writer := mustDial(b, address)
			go writeToPlayers(writer)
			go func() { _, _ = bufio.NewReader(writer.Conn).Discard(1 << 40) }() // until it is closed
			for b.Loop() {
				probeAll(b, []*banRegion{r}, true).Wait()
			}
			b.ReportMetric(float64(entries.Load())/b.Elapsed().Seconds(), "entries/s")
			b.ReportMetric(millisAt(r.reads[true], 0.99), "ms-read-p99")
		})
	}
}

func writeToPlayers(c *conn) {
	const interval = 10 * time.Millisecond
	player := 0
	for range time.Tick(interval) {
		var commands []byte
		for range *followedFlag / int(time.Second/interval) {
			player = (player + 1) % *followersFlag
			commands = fmt.Appendf(commands, "TAGGED t SET player:%d:score %064d\r\n", player, player)
		}
		if _, err := c.Write(commands); err != nil {
			return
		}
	}
}

// follow counts a stream's entries until its connection is closed. It passes over their fields, which is cheap.
func follow(b *testing.B, c *conn, stream string, entries *atomic.Int64) {
	in := bufio.NewReaderSize(c.Conn, 64<<10)
	broken := false
	header := func() int {
		line, err := in.ReadSlice('\n')
		if err == nil && line[0] == '-' && b.Context().Err() == nil {
			b.Errorf("%s: %s", stream, line)
		}
		if err != nil || line[0] == '-' {
			broken = true
			return 0
		}
		n, _ := strconv.Atoi(string(line[1 : len(line)-2]))
		return n
	}
	skipString := func() { _, _ = in.Discard(header() + 2) } // The next header meets any error.
	for last := "0"; !broken; {
		fmt.Fprintf(c.Conn, "XREAD BLOCK 0 STREAMS %s %s\r\n", stream, strings.TrimSpace(last))
		header()
		header()
		skipString()
		count := header()
		for range count {
			header()
			header()
			last, _ = in.ReadString('\n')
			for range header() {
				skipString()
			}
			entries.Add(1)
		}
	}
}
