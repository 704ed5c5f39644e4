package redisconn

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/outcome"
)

var actionNames = [...]string{"run", "open", "queue", "spoil", "execute", "discard", "watch", "failwatch", "unwatch", "ignore"}

// play takes a command, which the host rejects if it begins with an error's code and a colon. It returns what is to be done.
func play(t *Txn, command string) string {
	code, rest, isRejected := strings.Cut(command, ": ")
	if isRejected {
		words, err := bytes.Fields([]byte(rest)), errors.New(code+" User")
		if code == "NOAUTH" { // Only the whole text counts, since a script may reply with any code.
			err = errors.New(outcome.NoAuth)
		}
		t.RejectWatch(words, err)
		action, err := t.Reject(words, err, code == "NOAUTH")
		return actionNames[action] + " " + strings.Fields(err.Error())[0]
	}
	var prefix [][]byte
	args := bytes.Fields([]byte(command))
	if string(args[0]) == "ONCE" {
		prefix, args = args[:2], args[2:]
	}
	action, err := t.Take(prefix, args)
	done := actionNames[action]
	if action == Execute {
		var guard Guard
		prefix, guard, err = t.Exec(prefix, false)
		done = fmt.Sprintf("%s%s", [...]string{"unwatched", "watched", "resent"}[guard], prefix)
	}
	if err != nil {
		return strings.Fields(err.Error())[0]
	}
	return done
}

func TestTransactions(t *testing.T) {
	for _, transcript := range []string{
		"GET k => run; EXEC => ERR; DISCARD => ERR; multi => open; MULTI => ERR; UNWATCH => queue; exec => unwatched[]; GET k => run",
		"WATCH k => watch; MULTI => open; EXEC => watched[]; MULTI => open; EXEC => unwatched[]",
		"WATCH k => watch; UNWATCH => unwatch; MULTI => open; EXEC => unwatched[]",
		"WATCH k => watch; MULTI => open; DISCARD => discard; MULTI => open; EXEC => unwatched[]",
		"MULTI => open; WATCH k => ERR; EXEC => watched[]",
		"MULTI => open; ERR: GET => spoil ERR; GET k => queue; EXEC => EXECABORT; GET k => run",
		"MULTI => open; ERR: EXEC now => discard EXECABORT; GET k => run",
		"MULTI => open; TRYAGAIN: ONCE t TICK EXEC => discard TRYAGAIN; GET k => run",
		"ERR: ONCE MULTI => open ERR; SET k v => ERR; EXEC => EXECABORT; GET k => run",
		"NOAUTH: ONCE MULTI => ignore NOAUTH; ERR: MULTI now => ignore ERR; GET k => run",
		"TRYAGAIN: WATCH k => ignore TRYAGAIN; MULTI => open; EXEC => watched[]",
		"NOPERM: WATCH k => ignore NOPERM; NOAUTH: WATCH k => ignore NOAUTH; ERR: WATCH => ignore ERR; MULTI => open; EXEC => unwatched[]",
		"ONCE t MULTI => open; EXEC => unwatched[ONCE t]; ONCE t MULTI => open; ONCE t EXEC => unwatched[ONCE t]",
		"ONCE t MULTI => open; ONCE u EXEC => ERR; GET k => run",
		"WATCH k => watch; MULTI => open; ONCE w:t EXEC => watched[ONCE w:t]; MULTI => open; ONCE w:t EXEC => resent[ONCE w:t]",
		"WATCH k => watch; ONCE t MULTI => open; EXEC => EXECABORT; GET k => run",
	} {
		var txn Txn
		for line := range strings.SplitSeq(transcript, "; ") {
			command, want, _ := strings.Cut(line, " => ")
			if got := play(&txn, command); got != want {
				t.Errorf("%s gave %s in %s", command, got, transcript)
			}
		}
	}
}

func TestLocalRepliesGoInTheirPlaces(t *testing.T) {
	locals := []LocalStep{{place: 0}, {place: 2}, {place: 3}}
	for replies, hasStandIns := range map[string]bool{":1\r\n": false, "+a\r\n:1\r\n+b\r\n+c\r\n": true} {
		var got []string
		for local, reply := range Splice(locals, []byte(replies), hasStandIns) {
			if local >= 0 {
				reply = fmt.Append(nil, "local", local)
			}
			got = append(got, strings.TrimSpace(string(reply)))
		}
		if fmt.Sprint(got) != "[local0 :1 local1 local2]" {
			t.Errorf("%q became %s", replies, got)
		}
	}
}
