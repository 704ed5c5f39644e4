package server

import (
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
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

// fail is for any error. Only the client port has writes to protect. A refusal allocates nothing, since they come in floods.
func (c *conn) fail(err error) {
	if reason, isRefusal := errors.AsType[outcome.Refusal](err); isRefusal && c.port == ClientPort {
		c.out = resp.AppendError(c.out, c.library.RefusalCode(), string(reason))
	} else {
		c.out = resp.AppendError(c.out, err.Error())
	}
}
