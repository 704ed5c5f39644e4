package notice

import (
	"errors"
	"slices"
	"strings"
)

// Keyspace events go to channels that begin with these. The first is followed by the key, and the second by the event's name.
const (
	KeyspacePrefix = "__keyspace@0__:"
	KeyeventPrefix = "__keyevent@0__:"
)

// Classes is the setting notify-keyspace-events: which events are published, and on which of the two kinds of channel.
type Classes uint16

// letters has one for each bit of Classes, in the order in which Valkey prints them.
const letters = "g$lshzxetdnKE"

// The classes. The others are for types that Perch lacks, and for eviction, which it never does.
const (
	Generic   Classes = 1 << 0
	String    Classes = 1 << 1
	List      Classes = 1 << 2
	Set       Classes = 1 << 3
	Hash      Classes = 1 << 4
	SortedSet Classes = 1 << 5
	Expired   Classes = 1 << 6
	New       Classes = 1 << 10

	keyspace Classes = 1 << 11
	keyevent Classes = 1 << 12

	all = New - 1 // the letter A
)

const badSetting = "ERR CONFIG SET failed (possibly related to argument 'notify-keyspace-events') - "

var (
	errBadClass = errors.New(badSetting + "Invalid event class character. Use 'Ag$lshzxeKEtmdn'.") //nolint:staticcheck // Valkey's text
	errKeyMiss  = errors.New(badSetting + "reads do not go through the log, so there are no key-miss events: leave out 'm'")
)

// ParseClasses reads the setting. An error's text is the reply for the client.
func ParseClasses(text []byte) (classes Classes, _ error) {
	for _, letter := range text {
		switch bit := strings.IndexByte(letters, letter); {
		case letter == 'A':
			classes |= all
		case letter == 'm':
			return 0, errKeyMiss
		case bit < 0:
			return 0, errBadClass
		default:
			classes |= 1 << bit
		}
	}
	return classes, nil
}

func (c Classes) String() string {
	var text []byte
	if c&all == all {
		text = append(text, 'A')
		c &^= all
	}
	for bit := range len(letters) {
		if c&(1<<bit) != 0 {
			text = append(text, letters[bit])
		}
	}
	return string(text)
}

// An Event is something that happens to a key.
type Event struct {
	Class Classes
	Name  string
}

// WithEvent appends the messages for an event, on the channels that are turned on.
func (l Messages) WithEvent(on Classes, name string, key []byte) Messages {
	const framing = 5
	size := framing + len(KeyspacePrefix) + len(name) + len(key)
	if on&keyspace != 0 {
		l = slices.Grow(l, size).With(KeyspacePrefix, Message{Channel: key, Payload: []byte(name)})
	}
	if on&keyevent != 0 {
		l = slices.Grow(l, size).With(KeyeventPrefix, Message{Channel: []byte(name), Payload: key})
	}
	return l
}
