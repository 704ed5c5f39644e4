package server

import (
	"errors"

	"github.com/perchdb/perch/internal/protocol/outcome"
)

// Two stock clients send a whole pipeline again, by themselves, when one of its replies is a refusal:
//
//   - go-redis does if the first reply begins with "TRYAGAIN " or "LOADING ", the space included.
//   - redis-py does if any reply's first word is LOADING, which it takes for a broken connection.
//
// Other writes of that pipeline may have taken effect. The server cannot rule that out, because
// it cannot know where a pipeline begins and ends. So it never sends those words to those clients.
// The one exception is errMoved. No write behind it runs, so if it is the first reply, none of its pipeline has.

// wording is for any error. Only the client port has writes to protect.
func (c *conn) wording(err error) string {
	if reason, isRefusal := errors.AsType[outcome.Refusal](err); isRefusal && c.port == ClientPort {
		return c.library.Refusal(string(reason))
	}
	return err.Error()
}
