package redisconn

import (
	"iter"

	"github.com/perchdb/perch/internal/api/resp"
)

// A LocalStep is a command of a transaction that the connection answers itself, such as CLIENT SETNAME.
//
// It touches no key, so it stays out of the log. It runs when the transaction's reply is sent, and
// its own reply goes between those of the other steps. If the transaction does not run, neither does it.
type LocalStep struct {
	place int // among all the steps
	Args  [][]byte
}

// Local returns a copy of the step for which Take has just returned Queue.
func (t *Txn) Local(args [][]byte) LocalStep { return LocalStep{t.steps - 1, cloneWords(args)} }

// Splice visits all steps in order. It gives the index of each local one, and for any other -1 and the next of the replies.
// If hasStandIns is set, those have one for each local step too, which is dropped.
func Splice(locals []LocalStep, replies []byte, hasStandIns bool) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for place, next := 0, 0; ; place++ {
			local, reply := -1, []byte(nil)
			if next < len(locals) && locals[next].place == place {
				local = next
				next++
			}
			if local < 0 || hasStandIns {
				if len(replies) == 0 {
					return
				}
				reply, replies = resp.CutReply(replies)
			}
			if !yield(local, reply) {
				return
			}
		}
	}
}
