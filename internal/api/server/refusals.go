package server

import (
	"errors"

	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// Two stock clients send a whole pipeline again, by themselves, when one of its replies is a refusal:
//
//   - go-redis does if the first reply begins with "TRYAGAIN " or "LOADING ", the space included.
//   - redis-py does if any reply's first word is LOADING, which it takes for a broken connection.
//
// Other writes of that pipeline may have taken effect. The server cannot rule that out, because
// it cannot know where a pipeline begins and ends. So it never sends those words to those clients.
// The one exception is errMoved. No write behind it runs, so if it is the first reply, none of its pipeline has.

// wording gives go-redis a tab after TRYAGAIN, in place of the space. It then passes the error to the
// application, whose test for the prefix still holds. Only the client port has writes to protect.
func (c *conn) wording(err error) string {
	reason, isRefusal := errors.AsType[outcome.Refusal](err)
	if isRefusal && c.library.Resender() == profile.GoRedis && c.port == ClientPort {
		return "TRYAGAIN\t" + string(reason)
	}
	return err.Error()
}
