package profile

import (
	"testing"
	"time"
)

func TestOnlyAConnectionWhoseServerKeepsUpMovesItsDeadline(t *testing.T) {
	const ms = time.Millisecond
	began, client := time.Unix(1e9, 0), of("go-redis 9.24.0")
	for name, test := range map[string]struct{ now, oldest, backlog, deadline time.Duration }{
		"packets of one pipeline": {now: 900 * ms, oldest: 800 * ms, deadline: 4500 * ms},
		"callers that share it":   {now: 3000 * ms, oldest: 2800 * ms, deadline: 6500 * ms},
		"a slow first command":    {now: 3000 * ms, oldest: 0, deadline: 4500 * ms},
		"input that was unread":   {now: 3000 * ms, oldest: 2800 * ms, backlog: 2900 * ms, deadline: 4500 * ms},
	} {
		var p Pipeline
		p.begin(began)
		p.NoteWrite()
		p.NoteBacklog(began.Add(test.backlog))
		p.noteCaller(began.Add(test.now), began.Add(test.oldest))
		if got := p.Deadline(client).Sub(began); got != test.deadline {
			t.Errorf("%s: the deadline is after %v, not %v", name, got, test.deadline)
		}
	}
}
