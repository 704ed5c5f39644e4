package server

import (
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/access"
)

// A command may wait long after authorize has allowed it. It may block, or stand behind a reply that its client
// is slow to take. So a pending command is judged again whenever it is about to start, or to show what it has read.

// An edge goes by its first two words, and turns it into UNKNOWN if another node may have run the write.
var errRightsLost = errors.New("NOPERM User lost its permissions while the command was waiting")

// A warrant is the login by which a command was allowed. It is zero if there was none.
type warrant struct {
	pass *access.Pass
	user *access.User // with the rights that it had then
}

// checkRights makes the command an error if its user may no longer give it.
func (p *pending) checkRights() {
	if p.warrant.pass == nil || p.err != nil {
		return
	}
	user := p.warrant.pass.User()
	switch {
	case user == p.warrant.user:
	case !p.needsRights():
	case user == nil || !p.isAllowedTo(user):
		p.err = errRightsLost
	}
}

func (p *pending) needsRights() bool {
	return p.command != nil || p.borrows || p.local == &setSlowLog
}

// isAllowedTo asks for all the rights that the user had, unless the keys that the command names settle it.
func (p *pending) isAllowedTo(user *access.User) bool {
	switch {
	case user.HasRightsOf(p.warrant.user):
		return true
	case p.query != nil:
		return !slices.ContainsFunc(p.query.Prefixes(), func(prefix []byte) bool { return !user.May(access.Read, prefix) })
	case p.scan != nil:
		return user.May(access.Read, p.scan.Prefix())
	case p.command == nil:
		return false
	}
	right, args := access.Read, p.args
	if p.is(kv.Write) {
		right = access.Write
	}
	if args == nil {
		args = kv.LastWords(p.encoded, p.trail.wordsSize)
	}
	keys := p.command.Keys.Of(args)
	if len(keys) == 0 || p.command.RunsScript(args) { // A script may reach any key that its user could on arrival.
		return false
	}
	return !slices.ContainsFunc(keys, func(key []byte) bool { return !user.May(right, key) })
}

// checkRightsToReply is for a command that is over. A write cannot be taken back, and a read that still blocks shows nothing.
func (p *pending) checkRightsToReply() {
	if p.is(kv.Write) || p.is(kv.Watch) {
		return
	}
	if p.query != nil {
		if _, blocks := p.query.Blocks(); blocks {
			return
		}
	}
	p.checkRights()
}
