package notify

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/perchdb/perch/internal/sys/access"
)

func TestHiddenChannelsDoNotChangeAListing(t *testing.T) {
	user := &access.User{Name: "game", Read: []string{"own:"}}
	h := newRoomyHub()
	listenTo(t, h, nil, Channel, "secret:%d", 20000)
	listenTo(t, h, user, Channel, "own:%d", 1)

	asked, _, _ := ParsePubSub(bytes.Fields([]byte("PUBSUB CHANNELS")))
	asked.AskAs(user)
	text, _ := json.Marshal(asked)
	var heard Question // as by another node
	if err := json.Unmarshal(text, &heard); err != nil {
		t.Fatal(err)
	}
	if got := asked.Reply([]Tally{h.Answer(&heard)}); string(got) != "*1\r\n$5\r\nown:0\r\n" {
		t.Errorf("got %.100q", got)
	}
}
