package kv

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func collectNotices(m *Machine) {
	m.Notices().Attach(math.MaxInt, func() {})
	m.Notices().WantChanges(true)
}

// compareNotices takes those of a machine that has restarted, and has then announced the rest of its log again.
func compareNotices(t *testing.T, want, restarted []notice.Notice) {
	var got []notice.Notice
	for _, n := range restarted {
		if n.Gap {
			got = slices.DeleteFunc(got, func(earlier notice.Notice) bool { return earlier.Position > n.Position })
		} else {
			got = append(got, n)
		}
	}
	if len(got) != len(want) || len(want) == 0 {
		t.Fatalf("the second machine has %d notices, and the first %d", len(got), len(want))
	}
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("the second machine announced %q and %q, and the first %q and %q", got[i].Messages, got[i].Changed, want[i].Messages, want[i].Changed)
		}
	}
}

func (n *node) wantMessages(want string) {
	n.t.Helper()
	var got []string
	for _, taken := range n.Notices().Take(nil) {
		for m := range taken.Messages.All() {
			got = append(got, fmt.Sprintf("%d %s %s", taken.Position, m.Channel, m.Payload))
		}
	}
	if strings.Join(got, ", ") != want {
		n.t.Errorf("the messages are %q, want %q", got, want)
	}
}

func TestAMessageLeavesOnlyWithItsCommandsEffect(t *testing.T) {
	n := newNode(t)
	collectNotices(n.Machine)
	n.do("ONCE t PUBLISH c once")
	n.do("ONCE t PUBLISH c once")
	n.do("EXEC 3 PUBLISH c first 2 INCR n 3 PUBLISH c second")
	n.do("EVAL redis.call('PUBLISH','c','undone')redis.call('SET','undeclared',1) 0")
	n.do("EVAL redis.call('PUBLISH','c','endless')repeat(tostring)(1)until(false) 0")
	n.do("EVAL_RO redis.call('PUBLISH','c','read') 0")
	n.do("EVAL redis.call('PUBLISH','c','kept')error('x') 0")
	n.do("PUBLISH " + strings.Repeat("c", MaxKeySize+1) + " long")
	n.wantMessages("1 c once, 2 c first, 2 c second, 3 c kept")
}

func TestPublishRepliesWithItsOriginsCount(t *testing.T) {
	n := newNode(t)
	send := func(line string, receivers int) string {
		_, args, _ := CutOnce(words(line))
		command, _ := Resolve(args)
		return string(n.apply(ForListeners(encode(t, line), command, args, 0, func(notice.Message) int { return receivers })))
	}
	for _, receivers := range []int{300, 7} {
		const line = "ONCE t EXEC 3 EVAL return(redis.call('PUBLISH','c','m')) 0 3 PUBLISH c m"
		if got := send(line, receivers); got != "*2\r\n:0\r\n:300\r\n" {
			t.Errorf("with %d receivers the reply is %q", receivers, got)
		}
	}
}

func TestKeyspaceEventsOutlastARestartAndAFlush(t *testing.T) {
	n := newNode(t)
	n.script("CONFIG SET notify-keyspace-events Ex => +OK\nFLUSHALL => +OK\nSET k v PX 10 => +OK")
	n.restart()
	collectNotices(n.Machine)
	n.applyAll(withoutTicks(n.Chores(wire.Time{Wall: 100 * 365 * 24 * time.Hour})))
	n.wantMessages("4 __keyevent@0__:expired k")
}

// An edge is told that it has everything through the position.
func TestThePositionNeverRunsAheadOfTheNotices(t *testing.T) {
	n := newNode(t)
	var seen []uint64
	n.Notices().Attach(math.MaxInt, func() { seen = append(seen, n.Position()) })
	n.do("PUBLISH c m")
	if !slices.Equal(seen, []uint64{0}) || n.Position() != 1 {
		t.Errorf("the position was %v as the notice was added, and is %d", seen, n.Position())
	}
}

func TestNoticesThatNobodyTakesBecomeAGap(t *testing.T) {
	n := newNode(t)
	n.Notices().Attach(1, func() {})
	n.script("PUBLISH c 1 => :0\nPUBLISH c 2 => :0")
	if got := n.Notices().Take(nil); !reflect.DeepEqual(got, []notice.Notice{{Position: 2, Gap: true}}) {
		t.Error(got)
	}
}
