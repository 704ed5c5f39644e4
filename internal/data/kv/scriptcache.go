package kv

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/script"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
)

// These decide which EVALSHA runs, so they are part of the log's format.
const (
	maxScriptBytes = 16 << 20
	scriptOverhead = 2 << 10 // so there are 8,192 at most

	// A script that is used moves to the back of its shelf, once this many bytes have been added behind it.
	staleScriptBytes = maxScriptBytes / 8
)

// scripts is what a machine shares with the readers beside it.
type scripts struct {
	cache       scriptCache
	clock       logClock
	budgets     scriptBudgets
	readBudgets scriptBudgets // this node's own, for the reads in the log that only it runs
	compiled    script.Cache
	localRuns   atomic.Uint64
	listingWork int // maxListingWork, which tests lower

	// Every request reads the level, and must not take a cache line that the applier writes.
	_     cpu.CacheLinePad
	level atomic.Uint32 // see Machine.Level; it says which commands a script may call
	_     cpu.CacheLinePad
}

// A scriptCache has the sources that EVALSHA can name. It is replicated state, like the keys.
//
// Each user has two shelves, for SCRIPT LOAD and for EVAL. When the cache is full, the fullest shelf loses the
// script at its front. So a program that makes a new source for each call pushes out only its own. A source
// that several users send has a copy on the shelf of each, and stays for as long as any of those. On disk:
//
//	recordScript | sha | user:32 | loaded?:8  ->  stamp:64 | source
//
// From version.Mended on, a script that moves is not saved again. A second record overrides its stamp:
//
//	recordScriptStamp | sha | user:32 | loaded?:8  ->  stamp:64
type scriptCache struct {
	sources sync.Map // by scriptName; any goroutine may read it

	copies  map[scriptName][]*cachedScript // by stamp; all have one source
	shelves []*shelf                       // by user, and then EVAL's first; none is empty
	bytes   int
	clock   uint64 // counts the bytes put on shelves; it is the newest script's stamp

	unsaved []*cachedScript // those that the running slot has added, moved or evicted, in order

	lastName scriptName // see nameOf
}

type scriptName = [40]byte

type cachedScript struct {
	name   scriptName
	source string
	stamp  uint64
	shelf  shelfName
	place  *list.Element // on that shelf; nil once it is evicted

	isUnsaved bool // it is in scriptCache.unsaved
	hasRecord bool
}

type shelfName struct {
	user   admission.User
	loaded byte // 1 for SCRIPT LOAD
}

type shelf struct {
	shelfName
	scripts list.List // by stamp
	bytes   int
}

func (s *cachedScript) size() int { return scriptOverhead + len(s.source) }

func (s *cachedScript) recordKey(kind byte) []byte {
	key := append([]byte{kind}, s.name[:]...)
	return append(binary.BigEndian.AppendUint32(key, uint32(s.shelf.user)), s.shelf.loaded)
}

func (c *scriptCache) load(state machine.Scanner) {
	c.sources.Clear()
	c.copies = map[scriptName][]*cachedScript{}
	c.shelves = nil
	c.bytes = 0
	c.clock = 0
	c.unsaved = nil
	stamps := map[string]uint64{}
	state.Scan(machine.Records, []byte{recordScriptStamp}, []byte{recordScriptStamp + 1}, func(key, record []byte) bool {
		stamps[string(key[1:])] = binary.BigEndian.Uint64(record)
		return true
	})
	var saved []*cachedScript
	state.Scan(machine.Records, []byte{recordScript}, []byte{recordScript + 1}, func(key, record []byte) bool {
		shelf := key[1+len(scriptName{}):]
		saved = append(saved, &cachedScript{
			name:      scriptName(key[1:]),
			source:    string(record[8:]),
			stamp:     max(binary.BigEndian.Uint64(record), stamps[string(key[1:])]),
			shelf:     shelfName{admission.User(binary.BigEndian.Uint32(shelf)), shelf[4]},
			hasRecord: true,
		})
		return true
	})
	slices.SortFunc(saved, func(a, b *cachedScript) int { return cmp.Compare(a.stamp, b.stamp) })
	for _, s := range saved {
		c.shelve(s)
	}
}

// nameOf is script.SHA for the applier, which asks twice for each EVAL, and often for one source again and again.
func (c *scriptCache) nameOf(source []byte) scriptName {
	if copies := c.copies[c.lastName]; len(copies) == 0 || copies[0].source != string(source) {
		c.lastName = script.SHA(source)
	}
	return c.lastName
}

// parseScriptName takes a SHA in either case.
func parseScriptName(sha []byte) (name scriptName, ok bool) {
	if len(sha) != len(name) {
		return name, false
	}
	for i, b := range sha {
		if b >= 'A' && b <= 'F' {
			b += 'a' - 'A'
		}
		name[i] = b
	}
	return name, true
}

// sourceOf is for reads. The cache may be ahead of the keys, since a slot is ordered before it is released.
func (c *scriptCache) sourceOf(sha []byte) (source string, found bool) {
	name, _ := parseScriptName(sha)
	stored, _ := c.sources.Load(name)
	source, found = stored.(string)
	return source, found
}

func (c *scriptCache) copiesOf(sha []byte) []*cachedScript {
	name, _ := parseScriptName(sha)
	return c.copies[name]
}

func (c *scriptCache) findShelf(name shelfName) (i int, found bool) {
	return slices.BinarySearchFunc(c.shelves, name, func(s *shelf, name shelfName) int {
		return cmp.Or(cmp.Compare(s.user, name.user), cmp.Compare(s.loaded, name.loaded))
	})
}

func (c *scriptCache) shelve(s *cachedScript) {
	i, found := c.findShelf(s.shelf)
	if !found {
		c.shelves = slices.Insert(c.shelves, i, &shelf{shelfName: s.shelf})
	}
	s.place = c.shelves[i].scripts.PushBack(s)
	c.copies[s.name] = append(c.copies[s.name], s)
	c.shelves[i].bytes += s.size()
	c.bytes += s.size()
	c.clock = s.stamp
	c.sources.Store(s.name, s.source)
}

// unshelve leaves the source for readers.
func (c *scriptCache) unshelve(s *cachedScript) {
	i, _ := c.findShelf(s.shelf)
	c.shelves[i].scripts.Remove(s.place)
	s.place = nil
	c.shelves[i].bytes -= s.size()
	if c.shelves[i].bytes == 0 {
		c.shelves = slices.Delete(c.shelves, i, i+1)
	}
	c.bytes -= s.size()
	c.copies[s.name] = slices.DeleteFunc(c.copies[s.name], func(other *cachedScript) bool { return other == s })
}

// put adds a script at the back of its shelf.
func (c *scriptCache) put(s *cachedScript) {
	for c.bytes+s.size() > maxScriptBytes {
		c.evict()
	}
	s.stamp = c.clock + uint64(s.size())
	c.shelve(s)
	c.noteUnsaved(s)
}

func (c *scriptCache) evict() {
	fullest := slices.MaxFunc(c.shelves, func(a, b *shelf) int { return cmp.Compare(a.bytes, b.bytes) })
	oldest := fullest.scripts.Front().Value.(*cachedScript)
	c.unshelve(oldest)
	if len(c.copies[oldest.name]) == 0 {
		delete(c.copies, oldest.name)
		c.sources.Delete(oldest.name)
	}
	c.noteUnsaved(oldest)
}

func (c *scriptCache) flush() {
	for c.bytes > 0 {
		c.evict()
	}
	c.clock = 0 // as it would be after a restart
}

// use keeps the oldest copy of a script from being the next to go. It seldom changes anything.
func (c *scriptCache) use(copies []*cachedScript) {
	if oldest := copies[0]; c.clock-oldest.stamp >= staleScriptBytes {
		c.unshelve(oldest)
		c.put(oldest)
	}
}

func (c *scriptCache) noteUnsaved(s *cachedScript) {
	if !s.isUnsaved {
		s.isUnsaved = true
		c.unsaved = append(c.unsaved, s)
	}
}

// save appends a slot's changes for the disk. A script is saved once, however often it has moved.
func (c *scriptCache) save(changes []machine.Mutation, stampsApart bool) []machine.Mutation {
	for _, s := range c.unsaved {
		set := func(kind byte, value []byte) {
			changes = append(changes, machine.Mutation{Space: machine.Records, Key: s.recordKey(kind), Value: value})
		}
		switch stamp := binary.BigEndian.AppendUint64(nil, s.stamp); {
		case s.place == nil:
			set(recordScript, nil)
			if stampsApart {
				set(recordScriptStamp, nil)
			}
		case s.hasRecord && stampsApart:
			set(recordScriptStamp, stamp)
		default:
			set(recordScript, append(stamp, s.source...))
		}
		s.isUnsaved = false
		s.hasRecord = true
	}
	c.unsaved = nil
	return changes
}

func isScriptLoad(args [][]byte) bool { return len(args) == 3 && resp.Is(args[1], "LOAD") }

func isScriptFlush(args [][]byte) bool { return resp.Is(args[1], "FLUSH") && isFlushMode(args[2:]) }

// FlushesScripts reports whether the command is SCRIPT FLUSH. A local read must not run a script
// after that has been acknowledged, so it is released like a write to all keys.
func (c *Command) FlushesScripts(args [][]byte) bool { return c.IsScript() && isScriptFlush(args) }

// scriptArities has the subcommands of SCRIPT.
var scriptArities = map[string]int{"LOAD": 3, "EXISTS": -3, "SHOW": 3, "FLUSH": -2, "KILL": 2, "DEBUG": -3, "HELP": 2}

func checkScript(args [][]byte) error {
	name := strings.ToUpper(string(args[1][:min(len(args[1]), 128)]))
	arity, known := scriptArities[name]
	if !known {
		return fmt.Errorf("ERR unknown subcommand '%.128s'. Try SCRIPT HELP.", args[1]) //nolint:staticcheck // Valkey's text
	}
	return CheckArity("SCRIPT|"+name, arity, len(args))
}

var scriptHelp = []string{
	"SCRIPT <subcommand> [<arg> ...]. Subcommands are:",
	"LOAD <script>: keep a script on every node, and return its SHA1.",
	"EXISTS <sha1> [<sha1> ...]: say which of these scripts are kept.",
	"SHOW <sha1>: return the source of a script.",
	"FLUSH [ASYNC|SYNC]: forget all scripts.",
	"KILL: does nothing, since a script that runs too long is stopped and undone.",
}

// scriptCommand only replies: see changeCache.
func scriptCommand(c *call) error {
	result := c.op.nextCacheResult()
	if c.op.command.IsScript() {
		c.op.entry = nil // It changes no key.
	}
	switch name, args := c.args[1], c.args[2:]; {
	case resp.Is(name, "LOAD"):
		sha := script.SHA(args[0])
		return c.replyBulk(sha[:])
	case resp.Is(name, "EXISTS"):
		return c.replyEach(len(args), func(i int) error { return c.replyBool(result.exist[i]) })
	case resp.Is(name, "SHOW") && !result.found:
		return errNoScript
	case resp.Is(name, "SHOW"):
		return c.reply(resp.AppendBulk(c.out, result.source))
	case resp.Is(name, "FLUSH") && !isFlushMode(args):
		return errors.New("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
	case resp.Is(name, "KILL"):
		return errors.New("NOTBUSY No scripts in execution right now.") //nolint:staticcheck // Valkey's text
	case resp.Is(name, "DEBUG") && !resp.Is(args[0], "NO"):
		return errors.New("ERR Perch has no debugger for scripts")
	case resp.Is(name, "HELP"):
		return c.replyEach(len(scriptHelp), func(i int) error { return c.reply(resp.AppendStatus(c.out, scriptHelp[i])) })
	}
	return c.replyOK()
}
