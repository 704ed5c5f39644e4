package edge

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/sys/clock"
)

const reportInterval = time.Second

// cacheStats adds up the caches of all logins, and the counts of those that have gone.
func (all *upstreams) cacheStats() client.CacheStats {
	all.mu.Lock()
	defer all.mu.Unlock()
	sum := all.retired
	sum.WhyIdle = "no application has logged in"
	for u := range all.open {
		s := u.CacheStats()
		sum.Hits += s.Hits
		sum.Misses += s.Misses
		sum.Parents += s.Parents
		if !sum.IsRefused {
			sum.WhyIdle, sum.IsRefused = s.WhyIdle, s.IsRefused
		}
	}
	if sum.Parents > 0 {
		sum.WhyIdle, sum.IsRefused = "", false
	}
	return sum
}

// asksAboutEdge reports whether a command is an INFO that is to have the edge's section.
func (w *words) asksAboutEdge() bool {
	if !w.is("INFO") {
		return false
	}
	return len(w.args) == 1 || slices.ContainsFunc(w.args[1:], func(section []byte) bool {
		return slices.Contains([]string{"EDGE", "PERCH", "ALL", "DEFAULT", "EVERYTHING"}, strings.ToUpper(string(section)))
	})
}

// addOwnSection takes a node's reply to INFO.
func (e *Edge) addOwnSection(reply []byte, v resp.Version) []byte {
	if reply[0] != '$' && reply[0] != '=' {
		return reply
	}
	_, text, _ := bytes.Cut(reply, []byte("\r\n"))
	if reply[0] == '=' {
		text = bytes.TrimPrefix(text, []byte("txt:"))
	}
	text = bytes.Clone(bytes.TrimLeft(text, "\r\n")) // The end of the string becomes the line between two sections.
	s := e.upstreams.cacheStats()
	text = append(text, "# Edge\r\n"...)
	add := func(name string, value any) { text = fmt.Appendf(text, "perch_%s:%v\r\n", name, value) }
	add("cache_hits", s.Hits)
	add("cache_misses", s.Misses)
	add("cache_bytes", e.cachedBytes())
	add("cache_parents", s.Parents)
	add("cache_idle", s.WhyIdle)
	pops := e.upstreams.putBacks.Counts()
	add("edge_pops_owed", pops.Owed)
	add("edge_pops_put_back", pops.PutBack)
	add("edge_pops_given_up", pops.GivenUp)
	add("edge_version", version.Name())
	return v.AppendText(nil, text)
}

func (e *Edge) cachedBytes() int64 {
	if e.options.Cache == nil {
		return 0
	}
	return e.options.Cache.Used()
}

// watchCache tells a node how the cache is doing, for the status page. It logs why the nodes do not lend, once that has lasted.
func (e *Edge) watchCache(ctx context.Context, address net.Addr) {
	host, _ := os.Hostname() // The port will do without it.
	_, port, err := net.SplitHostPort(address.String())
	if err != nil {
		port = address.String() // a Unix socket's path
	}
	var last client.CacheStats
	var logged string
	for lastAt := time.Now(); clock.Sleep(ctx, reportInterval); lastAt = time.Now() {
		s := e.upstreams.cacheStats()
		rate := func(count uint64) string { return fmt.Sprintf("%.0f", float64(count)/time.Since(lastAt).Seconds()) }
		e.upstreams.tellAnyNode(resp.AppendCommand(nil,
			"CLIENT", "EDGE", host+":"+port, rate(s.Hits-last.Hits), rate(s.Misses-last.Misses), fmt.Sprint(e.cachedBytes()), s.WhyIdle))
		switch hasLasted := s.WhyIdle == last.WhyIdle; {
		case s.IsRefused && hasLasted && s.WhyIdle != logged:
			e.options.Log.Warn("reads are not cached", "reason", s.WhyIdle)
			logged = s.WhyIdle
		case s.Parents > 0 && logged != "":
			e.options.Log.Info("reads are cached again")
			logged = ""
		}
		last = s
	}
}

// tellAnyNode sends a command under some login, if there is one, and ignores the reply.
// It keeps to one, since a node takes each connection that reports for an edge.
func (all *upstreams) tellAnyNode(wire []byte) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for u := range all.open {
		if all.teller == nil || !all.teller.Connected() {
			all.teller = u
		}
	}
	if all.teller != nil {
		all.teller.Send(all.life, new(client.Spelled(wire, true)), unheeded{})
	}
}

type unheeded struct{}

func (unheeded) Handle(client.Reply, error) {}
