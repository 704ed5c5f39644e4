package bulk

import (
	"context"
	"testing"

	"github.com/perchdb/perch/client"
)

type forgetfulLink struct{ Link }

func (forgetfulLink) Send(_ context.Context, _ *client.Command, h client.Handler) {
	h.Handle(client.Reply{}, client.ServerError("REPLYLOST the reply was not kept"))
}

func (forgetfulLink) Wait(context.Context, <-chan struct{}) error { return nil }

// Only a write that changed no key loses its reply, so that may have been a refusal.
func TestALostReplyIsNoSuccess(t *testing.T) {
	r := &Run{fence: fence{link: forgetfulLink{}}}
	if _, err := r.Write(t.Context(), []string{"SET", "k", "v"}); err == nil {
		t.Error("the write counts as made")
	}
}
