package kv

import (
	"sync"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/access"
)

// An entry of the stream has only a hash of its user's name. So that it reads the same whichever users a node
// has, the state keeps the names. A write brings its user's, until its origin has seen that arrive:
//
//	formNamed | size | name | a command
const formNamed byte = 0x5a

// recordUserName is numbered by the user.
const recordUserName byte = 'U'

// userNames maps a machine.User to a string. Any goroutine may read it.
type userNames struct{ sync.Map }

func (n *userNames) load(state machine.Scanner) {
	n.Clear()
	scanRecords(state, recordUserName, 0, func(user uint64, name []byte) bool {
		n.Store(machine.User(user), string(name))
		return true
	})
}

// UserName returns the name of a user who has written since version.Mended. Any goroutine may call it.
func (m *Machine) UserName(user machine.User) (name string, found bool) {
	stored, _ := m.userNames.Load(user)
	name, found = stored.(string)
	return name, found
}

// WithUserName is the last thing done to an encoded write, but for Guard and Meter. user is nil
// where there are none. Any goroutine may call it.
func (m *Machine) WithUserName(command []byte, owner Owner, user *access.User) []byte {
	if user == nil || !m.isMended() {
		return command
	}
	if _, found := m.UserName(owner.User()); found {
		return command
	}
	return prepend(command, appendField([]byte{formNamed}, user.Name)...)
}

// cutUserName undoes WithUserName. The command is not empty, and what is left of it is empty only if it is unreadable.
func (o *op) cutUserName(command []byte) (rest []byte) {
	if command[0] != formNamed {
		return command
	}
	o.userName, rest, _ = cutField(command[1:])
	return rest
}

// saveUserName keeps the first name that comes for a hash.
func (o *op) saveUserName(changes []machine.Mutation) []machine.Mutation {
	name := string(o.userName)
	if _, found := o.machine.UserName(o.user); found || OwnerNamed(name).User() != o.user {
		return changes
	}
	o.machine.userNames.Store(o.user, name)
	return append(changes, o.machine.record(recordUserName, uint64(o.user), []byte(name)))
}
