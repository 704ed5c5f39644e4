package kv

import (
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/machine"
)

// The keyspace events, with Valkey's names.
var (
	eventNew        = &notice.Event{Class: notice.New, Name: "new"}
	eventDel        = &notice.Event{Class: notice.Generic, Name: "del"}
	eventExpire     = &notice.Event{Class: notice.Generic, Name: "expire"}
	eventPersist    = &notice.Event{Class: notice.Generic, Name: "persist"}
	eventRenameFrom = &notice.Event{Class: notice.Generic, Name: "rename_from"}
	eventRenameTo   = &notice.Event{Class: notice.Generic, Name: "rename_to"}
	eventCopyTo     = &notice.Event{Class: notice.Generic, Name: "copy_to"}
	eventExpired    = &notice.Event{Class: notice.Expired, Name: "expired"}

	eventSet         = &notice.Event{Class: notice.String, Name: "set"}
	eventAppend      = &notice.Event{Class: notice.String, Name: "append"}
	eventSetRange    = &notice.Event{Class: notice.String, Name: "setrange"}
	eventIncrBy      = &notice.Event{Class: notice.String, Name: "incrby"}
	eventIncrByFloat = &notice.Event{Class: notice.String, Name: "incrbyfloat"}

	eventHset         = &notice.Event{Class: notice.Hash, Name: "hset"}
	eventHdel         = &notice.Event{Class: notice.Hash, Name: "hdel"}
	eventHincrBy      = &notice.Event{Class: notice.Hash, Name: "hincrby"}
	eventHincrByFloat = &notice.Event{Class: notice.Hash, Name: "hincrbyfloat"}

	eventSadd        = &notice.Event{Class: notice.Set, Name: "sadd"}
	eventSrem        = &notice.Event{Class: notice.Set, Name: "srem"}
	eventSpop        = &notice.Event{Class: notice.Set, Name: "spop"}
	eventSinterStore = &notice.Event{Class: notice.Set, Name: "sinterstore"}
	eventSunionStore = &notice.Event{Class: notice.Set, Name: "sunionstore"}
	eventSdiffStore  = &notice.Event{Class: notice.Set, Name: "sdiffstore"}

	eventZadd             = &notice.Event{Class: notice.SortedSet, Name: "zadd"}
	eventZincr            = &notice.Event{Class: notice.SortedSet, Name: "zincr"}
	eventZrem             = &notice.Event{Class: notice.SortedSet, Name: "zrem"}
	eventZremRangeByRank  = &notice.Event{Class: notice.SortedSet, Name: "zremrangebyrank"}
	eventZremRangeByScore = &notice.Event{Class: notice.SortedSet, Name: "zremrangebyscore"}
	eventZremRangeByLex   = &notice.Event{Class: notice.SortedSet, Name: "zremrangebylex"}
	eventZpopMin          = &notice.Event{Class: notice.SortedSet, Name: "zpopmin"}
	eventZpopMax          = &notice.Event{Class: notice.SortedSet, Name: "zpopmax"}
	eventZrangeStore      = &notice.Event{Class: notice.SortedSet, Name: "zrangestore"}
	eventZinterStore      = &notice.Event{Class: notice.SortedSet, Name: "zinterstore"}
	eventZunionStore      = &notice.Event{Class: notice.SortedSet, Name: "zunionstore"}
	eventZdiffStore       = &notice.Event{Class: notice.SortedSet, Name: "zdiffstore"}

	eventLpush   = &notice.Event{Class: notice.List, Name: "lpush"}
	eventRpush   = &notice.Event{Class: notice.List, Name: "rpush"}
	eventLpop    = &notice.Event{Class: notice.List, Name: "lpop"}
	eventRpop    = &notice.Event{Class: notice.List, Name: "rpop"}
	eventLinsert = &notice.Event{Class: notice.List, Name: "linsert"}
	eventLset    = &notice.Event{Class: notice.List, Name: "lset"}
	eventLrem    = &notice.Event{Class: notice.List, Name: "lrem"}
	eventLtrim   = &notice.Event{Class: notice.List, Name: "ltrim"}
)

// EventsSetting is the name of the one setting that clients may change.
const EventsSetting = "notify-keyspace-events"

// recordEvents holds that setting, as a client spells it.
const recordEvents byte = 'N'

// SetEvents is "CONFIG SET notify-keyspace-events classes", spelled just so. It has no row in the table, since
// a node answers any other CONFIG itself. The setting's name is its key, which is never stored. So the gate
// can say whether a node's copy of the setting is current.
var SetEvents = Command{"CONFIG", Write, 4, KeySpec{2, 2, 1}, setEvents}

// IsConfigSet reports whether some words begin with CONFIG SET.
func IsConfigSet(args [][]byte) bool {
	return len(args) >= 2 && resp.Is(args[0], "CONFIG") && resp.Is(args[1], "SET")
}

// Events returns the setting as of the last command that has run. Any goroutine may call it.
func (m *Machine) Events() notice.Classes { return notice.Classes(m.events.Load()) }

func setEvents(c *call) error {
	classes, err := notice.ParseClasses(c.args[3])
	if err != nil {
		return err
	}
	_ = c.replyOK() // The reply has a price too, and nothing can be undone below.
	if c.overdrawn() {
		return nil
	}
	c.op.machine.events.Store(uint32(classes))
	saved := machine.Mutation{Space: machine.Records, Key: []byte{recordEvents}}
	if classes != 0 {
		saved.Value = []byte(classes.String())
	}
	c.op.others = append(c.op.others, saved)
	return nil
}

// reloadNotices follows a start or a snapshot. This node has announced none of the commands that it skipped.
func (m *Machine) reloadNotices(position uint64) {
	var classes notice.Classes
	m.state.Scan(machine.Records, []byte{recordEvents}, []byte{recordEvents + 1}, func(_, value []byte) bool {
		classes, _ = notice.ParseClasses(value) // setEvents wrote it.
		return false
	})
	m.events.Store(uint32(classes))
	m.notices.Add(notice.Notice{Position: position, Gap: true})
}

func (c *call) raises(event *notice.Event) bool { return c.op.machine.Events()&event.Class != 0 }

// raise publishes an event for the i-th key, if its class is on. It has no charge, so that the setting
// changes no command's result. The change that it tells of has paid more than it takes.
func (c *call) raise(i int, event *notice.Event) {
	if c.raises(event) && !c.overdrawn() {
		news := c.op.ownNews()
		news.messages = news.messages.WithEvent(c.op.machine.Events(), event.Name, c.keys[i])
	}
}

// raiseSets comes before all the call's keys are overwritten. It looks at the old values only if that is needed to tell of new keys.
func (c *call) raiseSets() {
	if c.op.machine.Events() == 0 {
		return
	}
	seen := map[string]bool{}
	for i, key := range c.keys {
		if c.raises(eventNew) && !seen[string(key)] && len(c.read(i, maxRecordHeader)) == 0 {
			seen[string(key)] = true
			c.raise(i, eventNew)
		}
		c.raise(i, eventSet)
	}
}

// saveRaising saves a collection, and raises an event for it. An empty one is deleted too.
func (c *call) saveRaising(s collection, event *notice.Event) error {
	isEmpty := s.isEmpty()
	if err := c.save(s); err != nil {
		return err
	}
	c.raise(s.key, event)
	if isEmpty {
		c.raise(s.key, eventDel)
	}
	return nil
}
