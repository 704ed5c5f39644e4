package server

import (
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// Two stock clients send a whole pipeline again, by themselves, when one of its replies is a refusal:
//
//   - go-redis does if the first reply begins with "TRYAGAIN " or "LOADING ", the space included.
//   - redis-py does if any reply's first word is LOADING, which it takes for a broken connection.
//
// Other writes of that pipeline may have taken effect. The server cannot rule that out, because
// it cannot know where a pipeline begins and ends. So it never sends those words to those clients.
// The one exception is errMoved. No write behind it runs, so if it is the first reply, none of its pipeline has.

// refusalCode returns the code for a write that had no effect. Both codes mean
// the same to a client, and no stock client sends TAGGED.
func (r *request) refusalCode(loading bool) string {
	if loading && r.tagged {
		return "LOADING"
	}
	return "TRYAGAIN"
}

// wording gives go-redis a tab after TRYAGAIN, in place of the space. It then passes the error to the
// application, whose test for the prefix still holds. Only the client port has writes to protect.
func (c *conn) wording(failure string) string {
	reason, refused := strings.CutPrefix(failure, "TRYAGAIN ")
	if strings.HasSuffix(reason, errMoved.Error()) {
		return failure
	}
	if refused && c.library.Resender() == resp.GoRedis && c.port == ClientPort {
		return "TRYAGAIN\t" + reason
	}
	return failure
}
