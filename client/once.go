package client

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// maxTickInterval is how often each node is asked for its tick, at least. A write has some 145 s from
// the tick that it states, so this leaves plenty for the longest Timeout.
const maxTickInterval = 10 * time.Second

var lastTick = newCommand("LASTTICK")

// A Tick is the log's own time, which advances about every 5 s.
//
// Every write states the latest tick that the client had seen when it began, on every one
// of its copies. The cluster forgets a write [TickLifetime] ticks after it ran, and
// refuses a write whose tick is that old. So no copy can run a second time, however late it comes.
type Tick uint64

// TickLifetime is the age at which a write is refused. A write that states tick n
// can no longer take effect once any node has given n + TickLifetime.
const TickLifetime Tick = 30

// Tick asks a node for the latest tick that it knows.
func (c *Client) Tick(ctx context.Context) (Tick, error) {
	reply, err := c.Do(ctx, "LASTTICK")
	return Tick(reply.Int), err
}

// Once gives a write the caller's own token and tick, in place of the client's. A caller
// that keeps both can repeat the write at any later time, even from another process.
// The tick must be from before the first copy was sent. A blocking pop then makes one attempt, and does not wait.
func (c *Command) Once(token string, tick Tick) *Command {
	c.token = token
	c.tick = tick
	return c
}

// KnownTick returns the highest of the nodes' latest answers. Some may be cut off, and
// behind. It is false if no node has given one.
func (c *Client) KnownTick() (tick Tick, ok bool) {
	known := c.tick.Load()
	return Tick(known - 1), known > 0
}

// noteTick replaces what this node said before, even by less: a cluster that is restored
// from a backup goes back in time.
func (cn *conn) noteTick(text string) {
	tick, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return
	}
	c := cn.client
	c.mu.Lock()
	defer c.mu.Unlock()
	cn.tick = tick + 1
	var highest uint64
	for _, other := range c.conns() {
		heard := other == cn || other.up.Load()
		if heard && other.isOfCurrentLog() && other.tick != other.disprovedTick {
			highest = max(highest, other.tick)
		}
	}
	if highest != 0 {
		c.tick.Store(highest)
	}
}

// noteLogsTick takes the tick at which the log refused a write. A node that gave a later one
// may be left over from before a restore, and every write that stated its tick would be refused.
// So it is ignored until it gives another, which takes a majority of its own cluster.
func (cn *conn) noteLogsTick(text string) {
	tick, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return
	}
	c := cn.client
	c.mu.Lock()
	for _, other := range c.conns() {
		if other.tick > tick+1 {
			other.disprovedTick = other.tick
		}
	}
	cn.disprovedTick = 0
	c.mu.Unlock()
	cn.noteTick(text)
}

// askForTick has noteTick called if that is due, unless the connection breaks first.
func (cn *conn) askForTick(now time.Time) {
	cn.mu.Lock()
	due := cn.up.Load() && now.Sub(cn.tickAskedAt) >= cn.client.opts.TickInterval
	if due {
		cn.tickAskedAt = now
		cn.tickTag = cn.queue(lastTick, nil)
	}
	cn.mu.Unlock()
	if due {
		cn.flush()
	}
}

// spell makes the call's command, with its ONCE prefix if it is to have one.
func (k *call) spell(cmd *Command) {
	c := k.client
	switch {
	case k.borrows:
		k.cmd.argc = lend.argc
		k.cmd.body = append(k.cmd.body, lend.body...)
	case cmd.token != "":
		k.cmd.AddString("ONCE").AddString(cmd.token).addTick(cmd.tick)
		k.repeatable = true
	case cmd.effect == writes && !c.opts.DisableOnce:
		k.undo = cmd.asPop()
		k.addOwnOnce()
		k.repeatable = true
	}
	k.cmd.argc += cmd.argc
	k.cmd.body = append(k.cmd.body, cmd.body...)
}

// addOwnOnce gives the call the next number of the client's session. A client that
// knows no tick states zero. If that is too old, the refusal tells it the log's.
func (k *call) addOwnOnce() {
	tick, known := k.client.KnownTick()
	if !known {
		tick = 0
	}
	k.number = k.client.sender.NextFor(k.logChanges)
	k.cmd.argc = once.PrefixWords
	k.cmd.body = k.number.AppendPrefixAs(k.cmd.body, k.openClaim(), once.Tick(tick))
	k.prefixSize = len(k.cmd.body)
}

func (c *Command) addTick(tick Tick) {
	var digits [20]byte
	c.AddString("TICK").Add(strconv.AppendUint(digits[:0], uint64(tick), 10))
}

// tooOld recognises the refusal of a write for its tick, and returns the log's.
func (e ServerError) tooOld() (tick string, ok bool) {
	text := string(e)
	return text[strings.LastIndexByte(text, ' ')+1:], outcome.OfText(e) == outcome.TooOld
}

// isBelowFloor recognises the refusal of a write whose session has gone past it.
func (e ServerError) isBelowFloor() bool { return outcome.OfText(e) == outcome.BelowFloor }

// noteBelowFloor takes that refusal. It is usual for the slower copy of a write that has its answer.
// Otherwise another client of this user has raised the floor, and no write of the session could run.
func (k *call) noteBelowFloor() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.finished {
		k.number.Abandon()
	}
}

// startOver handles a copy that was refused for its tick. That happens to a new write if
// the client was itself paused or cut off, and so knew only an old tick.
//
// If no other copy has had an effect or ever can, the write starts over with a new number and
// tick. Otherwise its fate is unknown, and sending it again would not change that.
func (k *call) startOver() verdict {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.finished || k.inDoubt || k.attempts > 1 || k.prefixSize == 0 {
		return unknowable
	}
	k.renumber()
	return refused
}

func (k *call) mayGoToPresentLog() bool {
	if k.mutates {
		return k.followLog()
	}
	if !k.waits || k.client.LogChanges() == k.logChanges {
		return true
	}
	name, _ := cutWord(k.cmd.body)
	return !resp.Is(name, "XREAD") // Its position is the old log's.
}

// followLog reports whether a write may go to the client's present log. It may not if an earlier log may have it.
// But an attempt of a pop follows a recovery under its token, since its reply may be the only copy of an element.
func (k *call) followLog() bool {
	changes := k.client.LogChanges()
	if changes == k.logChanges {
		return true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.finished {
		return false
	}
	if k.inDoubt || k.attempts > 1 {
		isPop := k.isStillWanted != nil
		return isPop && k.client.HasSameClusterAs(k.logChanges)
	}
	k.logChanges = changes
	if k.prefixSize > 0 {
		k.renumber()
	}
	return true
}

func (k *call) renumber() {
	old := k.cmd
	argc := old.argc - once.PrefixWords
	rest := old.body[k.prefixSize:]
	k.cmd = Command{}
	k.claim.Learn(nil)
	k.number.Release()
	k.addOwnOnce()
	k.cmd.argc += argc
	k.cmd.body = append(k.cmd.body, rest...)
}
