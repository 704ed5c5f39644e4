package sim

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	verbStatus = "status"
	verbStage  = "stage"

	// How long the real link waits for answers.
	statusTimeout = time.Second
	orderTimeout  = 6 * time.Second
)

// operatorLink is a command's [admin.Link]. Its methods run on the command's fibers.
type operatorLink struct{ *Command }

func (l operatorLink) Now() time.Time { return time.Unix(0, int64(epoch+l.world.now+l.clockError)) }
func (l operatorLink) Random() uint64 { return l.world.rand.Uint64() }

func (l operatorLink) Sleep(_ context.Context, d time.Duration) bool {
	l.resumeAfter(d, l.running)
	l.running.wait()
	return true
}

func (l operatorLink) Together(count int, task func(int)) {
	parent := l.running
	left := count
	for i := range count {
		l.spawn(func() {
			task(i)
			left--
			if left == 0 {
				l.resumeAfter(0, parent)
			}
		})
	}
	if count > 0 {
		parent.wait()
	}
}

func (l operatorLink) Status(_ context.Context, n config.Node) admin.NodeStatus {
	var status admin.NodeStatus
	err := l.call(n, verbStatus, statusTimeout, func(p *process, answer func(error)) {
		status = admin.Describe(adminNode{process: p}.View())
		answer(nil)
	})
	if err != nil {
		return admin.NodeStatus{Name: n.Name, Region: n.Region, Error: err.Error()}
	}
	return status
}

func (l operatorLink) Send(_ context.Context, n config.Node, verb string, order []byte) error {
	return l.call(n, verb, orderTimeout, func(p *process, answer func(error)) {
		if slices.ContainsFunc(l.holds, func(holds *func(*Node) bool) bool { return (*holds)(p.node) }) {
			answer(machine.ErrTryAgain)
			return
		}
		p.node.logf("order %s %s", verb, order)
		operation, err := admin.ParseOrder(adminNode{process: p}, verb, order)
		if err != nil {
			answer(err)
			return
		}
		operation(p.replica, p.once(verb, func(_ []byte, err error) {
			p.node.logf("order %s: error %v", verb, err)
			if err != nil && l.OnRefusal != nil {
				l.OnRefusal(p, err)
			}
			answer(err)
		}))
	})
}

// Try is part of a question, so faults that wait for an order let it pass.
func (l operatorLink) Try(_ context.Context, n config.Node) (bool, error) {
	err := l.call(n, verbStatus, statusTimeout, func(p *process, answer func(error)) {
		admin.Try(p.replica, func(_ []byte, err error) { answer(err) })
	})
	return err == nil, err
}

// call sends a request to a node's admin port, and waits for the answer. The request
// reaches whichever process runs there when it arrives, even after the timeout.
func (l operatorLink) call(to config.Node, verb string, timeout time.Duration, serve func(p *process, answer func(error))) error {
	caller := l.running
	n := l.world.Node(wire.NodeID(to.Name))
	var result error
	finished := false
	finish := func(err error) {
		if !finished {
			finished = true
			result = err
			l.resumeAfter(0, caller)
		}
	}
	l.world.After(timeout, func() { finish(admin.NoAnswer(to)) })
	l.carry(n, verb, false, func() {
		if !n.Up() { // The connection is refused.
			l.carry(n, verb, true, func() { finish(admin.NoAnswer(to)) })
		}
		n.onLoop(fromOperator, func(p *process) {
			if l.Ignores != nil && l.Ignores(p, verb) {
				return
			}
			serve(p, func(err error) {
				l.carry(n, verb, true, func() { finish(admin.AnswerTo(err)) })
			})
		})
	})
	caller.wait()
	return result
}

// carry takes a request or an answer one way between the operator and a node.
func (l operatorLink) carry(n *Node, verb string, isAnswer bool, arrive func()) {
	w := l.world
	trip := w.roundTrips[l.region][n.region] / 2
	if l.Filter != nil {
		drop, delay := l.Filter(n, verb, isAnswer)
		if drop {
			return
		}
		trip += delay
	}
	if w.chance(l.Lateness) {
		trip += w.scale(10*time.Millisecond, 2*orderTimeout)
	}
	if !isAnswer && verb != verbStatus {
		w.operators.quietAt = max(w.operators.quietAt, w.now+trip)
	}
	if !w.chance(l.Loss) {
		w.After(trip, arrive)
	}
}

// adminNode is a process as its admin server sees it.
type adminNode struct {
	admin.Node // orders use none of the other methods
	process    *process
}

func (a adminNode) View() admin.View {
	p := a.process
	status := p.replica.Status()
	return admin.View{Cluster: clusterName, Region: p.node.Region, Replica: &status, Leased: p.gate.Leased(p.clock()), LevelInUse: p.machine.Level()}
}

func (a adminNode) StartFromBackup(_ *replica.Replica, cluster uint64) error {
	return a.process.store.startFromBackup(cluster)
}
