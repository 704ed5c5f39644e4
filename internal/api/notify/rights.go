package notify

import (
	"bytes"
	"fmt"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/access"
)

// A user's prefixes cover channels as they do keys: it may subscribe where it may read, and publish where
// it may write. A keyspace event needs the right to read its key instead. A nil user may do anything.

const (
	// invalidationChannel brings redirected invalidations to a client of RESP2.
	invalidationChannel = "__redis__:invalidate"

	// eventStart begins both kinds of channel for keyspace events.
	eventStart = "__key"
)

func mayRead(user *access.User, key []byte) bool {
	return user == nil || user.Latest().May(access.Read, key)
}

// mayHear is asked for every message, since a pattern or an event's channel may cover more than its user's rights.
func mayHear(user *access.User, m notice.Message) bool {
	if user == nil {
		return true
	}
	if bytes.HasPrefix(m.Channel, []byte(notice.KeyeventPrefix)) {
		return mayRead(user, m.Payload)
	}
	return mayRead(user, bytes.TrimPrefix(m.Channel, []byte(notice.KeyspacePrefix)))
}

// mayName reports whether a user may subscribe to a channel, or learn that others have.
func mayName(user *access.User, channel []byte) bool {
	isOpen := bytes.HasPrefix(channel, []byte(notice.KeyeventPrefix)) || string(channel) == invalidationChannel
	return isOpen || mayHear(user, notice.Message{Channel: channel})
}

// checkInterest returns the reply for a name that is too long, or of which its user could hear nothing or only a part.
func checkInterest(user *access.User, kind Kind, name []byte) error {
	allowed := kind == Prefix || mayName(user, name)
	if kind == Pattern {
		start, err := kv.PatternPrefix(name)
		if err != nil {
			return err
		}
		allowed = bytes.HasPrefix(start, []byte(eventStart)) || mayRead(user, start)
	}
	if !allowed {
		return forbidden(user, name)
	}
	return kv.CheckChannel(name)
}

// CheckPublish returns the reply for a user that may not publish to a channel.
func CheckPublish(user *access.User, channel []byte) error {
	if !user.May(access.Write, channel) {
		return forbidden(user, channel)
	}
	return nil
}

func forbidden(user *access.User, channel []byte) error {
	return fmt.Errorf("NOPERM User %s has no permissions to access the '%.128s' channel", user.Name, channel)
}
