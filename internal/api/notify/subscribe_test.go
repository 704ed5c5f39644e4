package notify

import (
	"regexp"
	"strings"
	"testing"
)

func TestAConfirmationKeepsItsPlaceAmongMessages(t *testing.T) {
	// Each message is its channel and a number.
	for _, c := range []struct{ subscribed, before, command, after, want string }{
		{"SUBSCRIBE a", "a1", "SUBSCRIBE b", "b2 a3", "a1 subscribe b2 a3"},
		{"SUBSCRIBE a", "a1", "SUBSCRIBE a b", "b2 a3", "a1 subscribe subscribe b2 a3"},
		{"SUBSCRIBE a", "a1 a2", "PSUBSCRIBE b*", "", "a1 a2 psubscribe"},
		{"SUBSCRIBE a b", "a1 b2", "UNSUBSCRIBE b", "a3", "a1 b2 unsubscribe a3"},
	} {
		s, client := newSession()
		publish := func(messages string) {
			for message := range strings.FieldsSeq(messages) {
				s.Push(Push{Body: NewBody([]byte(message[:1]), []byte(message))})
			}
		}
		s.run(c.subscribed)
		client.out = nil
		publish(c.before)
		client.afterChange = func() { publish(c.after) }
		s.run(c.command)
		s.Drain()
		got := regexp.MustCompile(`\w*subscribe|[ab]\d`).FindAllString(string(client.out), -1)
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", c.command, got, c.want)
		}
	}
}
