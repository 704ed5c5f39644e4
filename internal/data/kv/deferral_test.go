package kv

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

const testConnection = 7

func (n *node) tied(millis int64, line string) []byte {
	command, err := Encode(words(line), testConnection, wallAt(millis))
	if err != nil {
		n.t.Fatal(err)
	}
	return command
}

// expectDeferral returns the command as its origin would send it again.
func (n *node) expectDeferral(command []byte, want machine.Deferral) []byte {
	n.t.Helper()
	n.slot++
	position := n.Position()
	result, changes := n.Parse(command).Apply(n.slot, false, nil)
	n.state.Apply(changes)
	if result.Deferral == nil || *result.Deferral != want || n.Position() != position {
		n.t.Fatalf("%.80q has the deferral %+v, want %+v", command, result.Deferral, want)
	}
	quote := n.Quote(n.PrepareAgain(command, want))
	quote.Estimate(machine.Thorough)
	return quote.Commit(10_000)
}

func (n *node) expectReply(command []byte, want string) {
	n.t.Helper()
	if got, _ := n.applySlot(command); !strings.HasPrefix(got, want) {
		n.t.Errorf("%.80q got %.80q, want %q", command, got, want)
	}
}

func TestAConnectionStaysSuspendedThroughARestart(t *testing.T) {
	n := newRevisedNode(t)
	n.expectAt(1000, "SET k 5 PX 100", "+OK")
	read := n.expectDeferral(Owner(0).Meter(n.tied(1200, "GET k")), machine.Deferral{Connection: testConnection})
	n.restart()
	write := n.expectDeferral(Owner(0).Meter(n.tied(1200, "INCR k")), machine.Deferral{Connection: testConnection, Follows: true})
	n.expectAt(1200, "INCR other", ":1")
	n.applySlot(n.Resume(testConnection))
	n.restart()
	n.expectReply(read, "_")
	n.expectReply(write, ":1")
}

func TestADeferredTransactionKeepsItsWatchAndItsToken(t *testing.T) {
	n := newRevisedNode(t)
	if got := costlyPipeline(n); got != 25 {
		t.Errorf("%d commands passed their allowances", got)
	}
	list := NewWatchList(1)
	list.Expect()
	list.Confirm(words("k"), n.apply(list.Watch(0, encode(t, "WATCH k"))))
	exec := list.Guard(MakeFinal(n.tied(1000, "ONCE token "+costlyExec)))
	again := n.expectDeferral(Owner(0).MeterInFull(exec), machine.Deferral{Connection: testConnection, Outgrew: true})
	n.applySlot(n.Resume(testConnection))
	n.restart()
	n.expectReply(again, "*10")
}

func TestSuspensionsOfEndedNodesAreForgotten(t *testing.T) {
	n := newRevisedNode(t)
	n.Once = briefTokens
	n.expectAt(1000, "SET k 5 PX 100", "+OK")
	for connection := uint64(1); connection < 3000; connection++ {
		read, _ := Encode(words("GET k"), connection, wallAt(1200))
		n.expectDeferral(Owner(0).Meter(read), machine.Deferral{Connection: connection})
		n.tick(1)
	}
	if n.restart(); len(n.suspended) > 1024 {
		t.Errorf("%d are kept", len(n.suspended))
	}
}

func TestAWatchSeesTheEndOfAKeyThatWasAliveAtFirst(t *testing.T) {
	for name, test := range map[string]struct {
		dates []int64
		want  string
	}{"overdue": {[]int64{1100}, "*1"}, "alive": {[]int64{1099}, "_"}, "watched twice": {[]int64{1099, 1100}, "_"}} {
		t.Run(name, func(t *testing.T) {
			n, owner, list := newRevisedNode(t), OwnerNamed("app"), NewWatchList(1)
			n.expectAt(1000, "SET lock 1 PX 100", "+OK")
			for _, date := range test.dates {
				quote := n.Quote(owner.Meter(list.Watch(owner, n.DateWatch(n.tied(date, "WATCH lock"), 0))))
				quote.Estimate(machine.Glance)
				reply, _ := n.applySlot(quote.Commit(1))
				list.Expect()
				list.Confirm(words("lock"), []byte(reply+"\r\n"))
				n.restart()
			}
			n.expectReply(owner.Meter(list.Guard(n.tied(1200, execOf("SET other 1")))), test.want)
		})
	}
}
