package sim

import (
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

// Watch orders a WATCH, and calls then an instant after it has succeeded. It stays out
// of the record, having no effect on the data.
func (n *Node) Watch(keys []string, then func(*kv.WatchList)) {
	list := kv.NewWatchList(n.world.rand.Uint64() | 1)
	list.Expect()
	args := append([]string{"WATCH"}, keys...)
	n.onLoop(fromWrites, func(p *process) {
		p.offer(list.Watch(0, p.encode(args, 0)), 0, p.once(args, func(reply []byte, _ error) {
			if list.Confirm(toBytes(keys), reply) {
				n.world.After(time.Nanosecond, func() { then(list) })
			}
		}))
	})
}

// Unwatch releases a list.
func (n *Node) Unwatch(list *kv.WatchList) {
	n.onLoop(fromWrites, func(p *process) {
		p.offer(list.Unwatch(), 0, p.once("UNWATCH", func([]byte, error) {}))
	})
}

// SendIfUnchanged sends a transaction that depends on watched keys. If one has changed,
// the request counts as refused.
func (n *Node) SendIfUnchanged(list *kv.WatchList, args []string) *Request {
	r := n.newRequest(args)
	n.onLoop(fromWrites, func(p *process) {
		if p.refusesDeadline(r) {
			return
		}
		p.offer(list.Guard(p.encode(args, 0)), 0, p.once(r, func(reply []byte, err error) {
			if string(reply) == "_\r\n" {
				reply, err = nil, machine.ErrTryAgain
				n.world.probes["a watched key had changed"]++
			} else if err == nil {
				n.world.probes["no watched key had changed"]++
			}
			r.answer(reply, err)
		}))
	})
	return r
}
