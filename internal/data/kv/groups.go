package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// A group is a consumer's named position in the stream, or in one of its prefixes. Entries after it are kept
// beyond the stream's usual size, up to a cap (R39): see retention.go. Nothing is delivered or acknowledged
// through a group, and XGROUP has no entry, or a consumer would have one to read after each that it handles.
//
//	recordGroup | size | stream's name | group's name  ->  position:64 | its creator:32
const recordGroup byte = 'C'

const (
	maxGroups        = 1024
	maxGroupsPerUser = 256
	maxGroupName     = 256

	xgroupName = "XGROUP"

	// forceWord ends a SETID or a DESTROY that may concern another user's group. The origin adds it for an admin.
	forceWord = "FORCE"
)

var (
	errGroupExists = errors.New("BUSYGROUP Consumer Group name already exists") //nolint:staticcheck // Redis's text
	errOthersGroup = errors.New("NOPERM the group is another user's: only that user or an admin may change it")
	errGroupName   = fmt.Errorf("ERR a group's name has 1 to %d bytes", maxGroupName)
	errManyGroups  = fmt.Errorf("ERR a user may have %d groups, and a cluster %d: destroy some", maxGroupsPerUser, maxGroups)
)

type groupName struct{ stream, name string }

type group struct {
	position uint64 // of the last entry that its consumer has handled
	creator  machine.User
}

// groups belong to the applier.
type groups map[groupName]group

func (n groupName) recordKey() []byte {
	return append(appendField([]byte{recordGroup}, n.stream), n.name...)
}

// scanGroups visits the saved groups, in order of name within each stream.
func scanGroups(state machine.Scanner, visit func(groupName, group)) {
	state.Scan(machine.Records, []byte{recordGroup}, []byte{recordGroup + 1}, func(key, value []byte) bool {
		stream, name, _ := cutField(key[1:])
		visit(groupName{string(stream), string(name)}, group{binary.BigEndian.Uint64(value), machine.User(binary.BigEndian.Uint32(value[8:]))})
		return true
	})
}

func loadGroups(state machine.Scanner) groups {
	all := groups{}
	scanGroups(state, func(name groupName, g group) { all[name] = g })
	return all
}

// isLost reports whether an entry that the group needs has been trimmed.
func (g group) isLost(first uint64) bool { return g.position+1 < first }

// firstNeeded returns the first position that a group holds. One that is lost holds none: its consumer must start afresh.
func (all groups) firstNeeded(first uint64) uint64 {
	needed := uint64(math.MaxUint64)
	for _, g := range all {
		if !g.isLost(first) {
			needed = min(needed, g.position+1)
		}
	}
	return needed
}

func (all groups) hasRoomFor(user machine.User) bool {
	own := 0
	for _, g := range all {
		if g.creator == user {
			own++
		}
	}
	return own < maxGroupsPerUser && len(all) < maxGroups
}

// IsGroupChange reports whether the command is XGROUP. Its third word is a stream's name.
func (c *Command) IsGroupChange() bool { return c.Name == xgroupName }

// IsForcedGroupChange is for an XGROUP that has passed Check.
func IsForcedGroupChange(args [][]byte) bool {
	isLonger := len(args) == 6 || len(args) == 5 && resp.Is(args[1], "DESTROY")
	return isLonger && !resp.Is(args[1], "CREATE") && resp.Is(args[len(args)-1], forceWord)
}

// ForceGroupChange lets such a command change any user's group.
func ForceGroupChange(args [][]byte) [][]byte {
	if resp.Is(args[1], "CREATE") || IsForcedGroupChange(args) {
		return args
	}
	return append(slices.Clip(args), []byte(forceWord))
}

// isOthers reports false where there are no logins, or were none when the group was made.
func (g group) isOthers(user machine.User) bool {
	return g.creator != user && g.creator != 0 && user != 0
}

func checkXgroup(args [][]byte) error {
	if IsForcedGroupChange(args) {
		args = args[:len(args)-1]
	}
	words := 5
	switch {
	case resp.Is(args[1], "DESTROY"):
		words = 4
	case resp.Is(args[1], "CREATE") && len(args) == 6 && resp.Is(args[5], "MKSTREAM"):
		words = 6
	case !resp.Is(args[1], "CREATE") && !resp.Is(args[1], "SETID"):
		return fmt.Errorf("ERR unknown subcommand '%.128s': Perch has only XGROUP CREATE, SETID and DESTROY", args[1])
	}
	switch {
	case len(args) < words:
		return WrongArity("xgroup|" + string(args[1]))
	case len(args) > words:
		return ErrSyntax
	case len(args[3]) == 0 || len(args[3]) > maxGroupName:
		return errGroupName
	}
	if _, err := StreamPrefix(args[2]); err != nil {
		return err
	}
	return checkSizes(args)
}

func xgroup(c *call) error {
	o, m := c.op, c.op.machine
	o.entry = nil
	name := groupName{string(c.args[2]), string(c.args[3])}
	g, exists := m.groups[name]
	destroys, creates := resp.Is(c.args[1], "DESTROY"), resp.Is(c.args[1], "CREATE")
	position, idErr := m.stream.positionFor(c.args[min(4, len(c.args)-1)]) // A DESTROY has no use for it.
	switch {
	case !creates && g.isOthers(o.user) && !IsForcedGroupChange(c.args):
		return errOthersGroup
	case destroys:
		_ = c.replyBool(exists)
	case creates && exists && !errors.Is(idErr, errStreamID): // in Redis's order
		return errGroupExists
	case creates && !m.groups.hasRoomFor(o.user):
		return errManyGroups
	case !creates && !exists:
		return fmt.Errorf("NOGROUP No such consumer group '%s' for key name '%.128s'", name.name, name.stream)
	case idErr != nil:
		return idErr
	default:
		g.position = position
		_ = c.replyOK()
	}
	if !c.afford(workPerStore + workPerStoredByte*(len(name.stream)+len(name.name))) { // Nothing can be undone below.
		return nil
	}
	if creates {
		g.creator = o.user
	}
	saved := machine.Mutation{Space: machine.Records, Key: name.recordKey()}
	if destroys {
		delete(m.groups, name)
	} else {
		m.groups[name] = g
		saved.Value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, g.position), uint32(g.creator))
	}
	o.others = append(o.others, saved)
	m.stream.slot = m.batch.slot // so that XINFO waits until this is saved
	return nil
}

// positionFor reads a group's new id. As in Redis, 0 is before the oldest entry kept.
func (s *stream) positionFor(arg []byte) (uint64, error) {
	switch after, ok := parseID(arg, 0); {
	case string(arg) == "$":
		return s.last, nil
	case !ok || after.open || after.time != 0 || bytes.Equal(arg, []byte("+")):
		return 0, errStreamID
	case after.position == 0:
		return s.first - 1, nil
	case after.position > s.last:
		return 0, fmt.Errorf("ERR position %d is beyond the end of %s, which is at %d: check LOGID", after.position, StreamKey, s.last)
	case after.position+1 < s.first:
		return 0, fmt.Errorf("ERR position %d has been trimmed from %s: start again from a new export", after.position+1, StreamKey)
	default:
		return after.position, nil
	}
}

// appendGroups is the reply to XINFO GROUPS. It has just Redis's fields, since some clients reject any other.
func appendGroups(dst []byte, version resp.Version, state machine.Scanner, stream string, bounds Bounds) []byte {
	var all []byte
	count := 0
	scanGroups(state, func(name groupName, g group) {
		if name.stream != stream {
			return
		}
		count++
		all = resp.AppendBulk(resp.AppendBulk(version.AppendMap(all, 6), "name"), name.name)
		all = resp.AppendInt(resp.AppendBulk(all, "consumers"), 0)
		all = resp.AppendInt(resp.AppendBulk(all, "pending"), 0)
		all = resp.AppendBulk(resp.AppendBulk(all, "last-delivered-id"), appendID(nil, g.position))
		all = resp.AppendInt(resp.AppendBulk(all, "entries-read"), int64(g.position))
		if all = resp.AppendBulk(all, "lag"); g.isLost(bounds.First) {
			all = version.AppendNull(all)
		} else {
			all = resp.AppendInt(all, max(int64(bounds.Last)-int64(g.position), 0))
		}
	})
	return append(resp.AppendArray(dst, count), all...)
}
