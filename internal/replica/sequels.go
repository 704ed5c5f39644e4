package replica

import "github.com/perchdb/perch/internal/apply"

// sendSequels takes a slot of this node's own, before its proposal is finished: see machine.Result.Sequel.
//
// The command has run, so its reply stands even if the sequel fails, and is still due by its deadline.
func sendSequels(r *Replica, p *proposal, applied *apply.Slot) {
	for _, s := range applied.Sequels {
		done := p.Claim(s.Command)
		if done == nil {
			continue
		}
		deadline := min(r.now.Mono+readTimeout, p.callers[s.Command].deadline)
		r.readThroughLog(&read{command: s.Read, deadline: deadline, done: func([]byte, error) { done(s.Reply, nil) }})
		r.wakeIn(0)
	}
}
