package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/access"
)

// This file is the state machine's part of notifications (R28), and keyevents.go has keyspace events.
//
// A command collects its messages while it runs, and they leave when it settles. By then it and every
// command before it are released, so no read anywhere can miss them. A command that gets no entry
// in the stream has had no effect, and its messages are dropped with it.

// These are the KeySpecs of commands that name no key, and concern channels.
var (
	channelFirst = KeySpec{-4, -1, 0}
	allChannels  = KeySpec{-5, -1, 0}
)

// IsPubSub reports whether the command is PUBSUB.
func (c *Command) IsPubSub() bool { return c.Keys == allChannels }

// Publishes reports whether the command is PUBLISH or SPUBLISH.
func (c *Command) Publishes() bool { return c.Keys == channelFirst }

// Notices returns the queue to which settled commands add their news. Any goroutine may call it.
func (m *Machine) Notices() *notice.Queue { return &m.notices }

// opNews is the part of an op that is for notifications. Most ops have none.
type opNews struct {
	messages notice.Messages

	// From formNotifying.
	writer    uint64
	receivers []byte
}

func (o *op) ownNews() *opNews {
	if o.news == nil {
		o.news = new(opNews)
	}
	return o.news
}

// formNotifying has what only a command's origin knows of its own clients. It comes before formScripting:
//
//	formNotifying | writer:64 | size | receivers… | a command
//
// The writer is as in notice.Notice. The receivers are a varint for each PUBLISH outside a script, which is
// its reply. No node counts its own subscribers when a command runs, since a token or a script may store the reply.
const formNotifying byte = 0x58

// ForListeners adds to an encoded write. receivers counts the subscribers that a message would have at this node.
func ForListeners(encoded []byte, command *Command, args [][]byte, writer uint64, receivers func(notice.Message) int) []byte {
	var counts []byte
	count := func(command *Command, args [][]byte) bool {
		if command.Publishes() {
			counts = binary.AppendUvarint(counts, uint64(receivers(messageOf(args))))
		}
		return true
	}
	if command.IsTransaction() {
		steps(args)(count)
	} else {
		count(command, args)
	}
	if writer == 0 && counts == nil {
		return encoded
	}
	return prepend(encoded, appendField(appendNumber(make([]byte, 0, 32), formNotifying, writer), counts)...)
}

// cutNotifying undoes ForListeners. What is left of the command is empty only if it is unreadable.
func (o *op) cutNotifying(command []byte) (rest []byte) {
	if command[0] != formNotifying {
		return command
	}
	if len(command) < numberSize {
		return nil
	}
	o.news = &opNews{writer: numberOf(command)}
	o.news.receivers, rest, _ = cutField(command[numberSize:])
	return rest
}

func messageOf(args [][]byte) notice.Message {
	return notice.Message{Sharded: len(args[0]) == len("SPUBLISH"), Channel: args[1], Payload: args[2]}
}

// CheckChannel returns the reply for a name that is too long.
func CheckChannel(name []byte) error {
	if len(name) > MaxKeySize {
		return limitErrorf("ERR name of %d bytes is too large: use a channel or prefix of at most %d bytes", len(name), MaxKeySize)
	}
	return nil
}

func publish(c *call) error {
	message := messageOf(c.args)
	if err := CheckChannel(message.Channel); err != nil {
		return err
	}
	inScript := c.host != nil && c.host.call != nil
	if inScript && !c.op.scripting.mayPublish(message.Channel) {
		return undone{fmt.Errorf("NOPERM the script had no effect: its user has no permissions to access the '%.128s' channel", message.Channel)}
	}
	if !c.afford(storeWork(message.Channel, len(message.Payload), 0, 0)) {
		return nil
	}
	c.stores++ // So it is among a script's effects.
	news := c.op.ownNews()
	news.messages = news.messages.With("", message)
	if inScript {
		return c.replyInt(0)
	}
	receivers, size := binary.Uvarint(news.receivers)
	news.receivers = news.receivers[max(size, 0):]
	return c.replyInt(int64(receivers))
}

func (s *scripting) mayPublish(channel []byte) bool {
	return s.user == nil || s.user.May(access.Write, channel)
}

// announce is for a write that has just got its position. Position must not show that before its notice is in the queue.
func (m *Machine) announce(news *opNews, changes []change, flushes bool) {
	if wantsChanges := m.notices.WantsChanges(); news != nil || wantsChanges {
		m.addNotice(news, changes, flushes, wantsChanges)
	}
	m.tip.publish(&m.stream)
}

func (m *Machine) addNotice(news *opNews, changes []change, flushes, wantsChanges bool) {
	n := notice.Notice{Position: m.stream.last}
	if news != nil {
		n.Messages = news.messages
		n.Writer = news.writer
	}
	if wantsChanges {
		n.Flushed = flushes
		for _, ch := range changes {
			n.Changed = n.Changed.With(ch.key)
		}
	}
	if n.Flushed || len(n.Messages)+len(n.Changed) > 0 {
		m.notices.Add(n)
	}
}

// ShownKeys returns the keys whose values a client may keep from a command's reply. The result may be part of args.
// A script's keys include those that stand for its groups.
func (c *Command) ShownKeys(args [][]byte) (keys [][]byte) {
	switch {
	case c.IsTransaction():
		for command, step := range steps(args) {
			keys = append(keys, command.ShownKeys(step)...)
		}
	case c.IsEval(), c.Kind == Read:
		keys = c.Keys.Of(args)
	}
	return keys
}
