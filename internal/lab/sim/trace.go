package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func seconds(d time.Duration) string { return fmt.Sprintf("%.6fs", d.Seconds()) }

// Logf adds a line to the trace.
func (w *World) Logf(format string, args ...any) { w.trace("", "** "+format, args...) }

func (n *Node) logf(format string, args ...any) { n.world.trace(n.Name, "** "+format, args...) }

func (w *World) trace(node wire.NodeID, format string, args ...any) {
	if w.options.Trace != nil {
		// A trace that cannot be written is no reason to change the run.
		_, _ = fmt.Fprintf(w.options.Trace, "%11s %-6s %s\n", seconds(w.now), node, fmt.Sprintf(format, args...))
	}
}

// logger returns a replica's log, which is part of the trace.
func (n *Node) logger() *slog.Logger {
	if n.world.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(nodeLog{n}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type nodeLog struct{ node *Node }

func (l nodeLog) Write(line []byte) (int, error) {
	l.node.world.trace(l.node.Name, "%s", bytes.TrimPrefix(bytes.TrimSpace(line), []byte("msg=")))
	return len(line), nil
}

func (w *World) traceMessage(at *Node, verb string, peer *Node, m *wire.Message) {
	if !w.options.Messages {
		return
	}
	route := ""
	if m.Via != "" {
		route = fmt.Sprintf(" (%s to %s)", m.From.Node, m.To)
	}
	if len(m.Omitted) > 0 {
		route += fmt.Sprintf(" (%d omitted)", len(m.Omitted))
	}
	w.trace(at.Name, "%s %s%s %s", verb, peer, route, describe(m.Body))
}

func describe(body wire.Body) string {
	switch b := body.(type) {
	case *wire.Append:
		return fmt.Sprintf("Append lead=%s epoch=%d after=%d chosen=%d trimmed=%t%s",
			describeLead(b.Lead), b.Epoch, b.After, b.Chosen, b.Trimmed, describeEntries(b.Entries))
	case *wire.Promise:
		return fmt.Sprintf("Promise %v %s after=%d more=%t%s", b.Ballot, describeFlags(b.Flags), b.After, b.More, describeEntries(b.Entries))
	case *wire.Report:
		return fmt.Sprintf("Report #%d lead=%s received=%d accepted=%d chosen=%d highest=%d released=%d withheld=%d %s owes=%s feed=%s silent=%v gathered=%s through %d%s",
			b.Seq, describeLead(b.Lead), b.Received, b.Accepted, b.Chosen, b.Highest, b.Released, b.Withheld,
			describeFlags(b.Flags), describeAll(b.Owes, describePeer), b.Feed, b.Silent, describeAll(b.Gathered, describePeer), b.GatheredThrough, describeHorizon(b))
	case *wire.Submit:
		return fmt.Sprintf("Submit %s probe=%v passed=%t", describeAll(b.Writes, describeWrite), b.Probe, b.Passed)
	case *wire.Sounding:
		return fmt.Sprintf("Sounding sent=%v returned=%t", b.Sent, b.Returned)
	}
	name := strings.TrimPrefix(fmt.Sprintf("%T", body), "*wire.")
	return name + " " + strings.TrimPrefix(fmt.Sprintf("%+v", body), "&")
}

func describeHorizon(r *wire.Report) string {
	if r.Horizon.Until == 0 && len(r.OwesTimed) == 0 {
		return ""
	}
	h := r.Horizon
	return fmt.Sprintf(" timed=%s horizon=%v for %v through %d clock=%v proved=%d",
		describeAll(r.OwesTimed, describePeer), h.Until, h.Held.Ballot, h.Held.Through, r.Clock, r.Proved)
}

func describeAll[T any](items []T, one func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = one(item)
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

func describePeer(p wire.Peer) string { return fmt.Sprintf("%s/%04x", p.Node, uint16(p.Incarnation)) }

func describeLead(l wire.Lead) string {
	return fmt.Sprintf("%v/q%d/t%d/%s", l.Ballot, l.Ballot.Quorum, l.Turn, l.Leader.Node)
}

var flagNames = map[wire.Flags]string{
	wire.WantsNotices: "wants-notices",
	wire.Lends:        "lends",
	wire.HasJoined:    "joined", wire.WholeDisk: "whole", wire.Witness: "witness", wire.Leading: "leading", wire.Suspects: "suspects",
	wire.Current: "current", wire.Leased: "leased", wire.Leaving: "leaving", wire.BadClock: "badclock", wire.MembersSaved: "memberssaved",
	wire.ApplierLags: "applierlags",
	wire.Strained:    "strained", wire.Refusing: "refusing", wire.Burdened: "burdened", wire.DiskFilling: "diskfilling",
	wire.GoingRound: "goinground", wire.Outgrown: "outgrown", wire.LargeWrite: "largewrite",
	wire.DiskScarce: "diskscarce", wire.DiskLow: "disklow", wire.DiskExhausted: "diskexhausted", wire.Disputed: "disputed",
	wire.ShutsOut: "shutsout", wire.Dismisses: "dismisses", wire.LongTail: "longtail", wire.Misses: "misses", wire.Burst: "burst",
}

// describeFlags shows a flag that has no name here as a number, so that a trace hides none.
func describeFlags(flags wire.Flags) string {
	var set []string
	for flag := wire.Flags(1); flag != 0; flag <<= 1 {
		if flags.Has(flag) {
			set = append(set, cmp.Or(flagNames[flag], fmt.Sprintf("%#x", flag)))
		}
	}
	return "<" + strings.Join(set, ",") + ">"
}

func describeEntries(entries []wire.Entry) string { return " " + describeAll(entries, describeEntry) }

func describeEntry(e wire.Entry) string {
	text := fmt.Sprintf("%d@%v %s", e.Slot, e.Ballot, describeWrite(e.Write))
	if e.StopTime != 0 {
		text += " stop=" + seconds(e.StopTime-epoch)
	}
	return text
}

func describeWrite(w wire.Write) string {
	id := fmt.Sprintf("%04x#%d", uint16(w.Origin), w.Seq)
	switch {
	case w.Join != nil:
		return fmt.Sprintf("join %s for %04x", describePeer(w.Join.Peer), uint16(w.Join.Replaces))
	case w.Roster != nil:
		return fmt.Sprintf("%s roster %+v", id, *w.Roster)
	case w.Members != nil:
		return fmt.Sprintf("%s members %s on %d", id, describeAll(w.Members.Members, describeMember), w.Members.Base)
	case w.Drain != nil:
		return fmt.Sprintf("%s drain %+v", id, *w.Drain)
	case w.Sweep:
		return id + " sweep"
	case w.Notice != nil:
		return fmt.Sprintf("%s notice %d %s", id, w.Notice.Number, describeCommand(w.Command))
	case w.Command != nil:
		return id + " " + describeCommand(w.Command)
	}
	return "no-op"
}

// describeCommand shows the words in a command, whatever its encoding.
func describeCommand(command []byte) string {
	words := bytes.FieldsFunc(command, func(r rune) bool { return r <= ' ' || r > '~' })
	return fmt.Sprintf("%.200s", bytes.Join(words, []byte{' '}))
}

func describeMember(m wire.Member) string {
	text := describePeer(wire.Peer{Node: m.Node, Incarnation: m.Incarnation})
	if !m.Voter {
		text += " reader"
	}
	return text
}

// traceEnd shows where every node stands, and the verdict.
func (w *World) traceEnd(err error) {
	if w.options.Trace == nil {
		return
	}
	for _, n := range w.nodes {
		if n.Up() {
			n.traceStatus()
		} else {
			w.trace(n.Name, "is down")
		}
	}
	w.Logf("result: %v", err)
}

func (n *Node) traceStatus() {
	w, s := n.world, n.Status()
	w.trace(n.Name, "STATUS %04x lead=%s leader=%q backups=%v %s ready=%t leased=%t waiting=%q",
		uint16(n.process.incarnation), describeLead(s.Lead), s.Leader, s.Backups, describeFlags(s.Flags), s.Ready, n.Leased(), s.Waiting)
	w.trace(n.Name, "  received=%d accepted=%d chosen=%d highest=%d released=%d saved=%d %+v",
		s.Received, s.Accepted, s.Chosen, s.Highest, s.Released, s.Saved, s.Counters)
	w.trace(n.Name, "  members=%s roster=%v", describeAll(s.Members, describeMember), s.Roster)
	for _, p := range s.Peers {
		w.trace(n.Name, "  peer %s silent=%t via=%q trip=%v lag=%v owed=%t probation=%t",
			p.Node, p.Silent, p.Via, p.RoundTrip.Round(time.Microsecond), p.Lag.Round(time.Microsecond), p.Owed, p.Probation)
	}
}
