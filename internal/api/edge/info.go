package edge

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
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
	return v.AppendText(nil, text)
}

func (e *Edge) cachedBytes() int64 {
	if e.options.Cache == nil {
		return 0
	}
	return e.options.Cache.Used()
}

// watchCache logs why the nodes do not lend, once that has lasted.
func (e *Edge) watchCache(ctx context.Context) {
	var last, logged string
	for clock.Sleep(ctx, reportInterval) {
		s := e.upstreams.cacheStats()
		switch {
		case s.IsRefused && s.WhyIdle == last && last != logged:
			e.options.Log.Warn("reads are not cached", "reason", last)
			logged = last
		case s.Parents > 0 && logged != "":
			e.options.Log.Info("reads are cached again")
			logged = ""
		}
		last = s.WhyIdle
	}
}
