package operate

import (
	"crypto/tls"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
)

// A waiter is a raw connection that keeps all that it is sent.
type waiter struct {
	user string
	conn *tls.Conn

	mu    sync.Mutex
	shown []byte
}

func (c *cluster) dialWaiter(address, user string) *waiter {
	trust, err := certs.ForClient(c.file)
	check(c.t, err)
	w := &waiter{user: user}
	w.conn, err = tls.Dial("tcp", address, trust)
	check(c.t, err)
	c.t.Cleanup(func() { _ = w.conn.Close() })
	go func() {
		buffer := make([]byte, 4<<10)
		for {
			n, err := w.conn.Read(buffer)
			w.note(buffer[:n])
			if err != nil {
				w.note([]byte("(closed)"))
				return
			}
		}
	}()
	w.send(resp.AppendCommand(nil, "AUTH", user, oldPassword))
	return w
}

func (w *waiter) note(b []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.shown = append(w.shown, b...)
}

func (w *waiter) text() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return string(w.shown)
}

func (w *waiter) send(packet []byte) { _, _ = w.conn.Write(packet) } // The edge may have closed it.

// run sends commands, with the user's name in place of USER.
func (w *waiter) run(commands string) {
	for command := range strings.SplitSeq(strings.ReplaceAll(commands, "USER", w.user), "; ") {
		if command != "" {
			w.send(resp.AppendCommand(nil, strings.Fields(command)...))
		}
	}
}

// lastingRequests begin with commands that are answered, go on with some that wait, and end after the secret is written.
var lastingRequests = []struct{ answered, waiting, later string }{
	{"GET b; GET b; GET b", "", "GET b"}, // from the edge's cache
	{"TAGGED t GET b; TAGGED t GET b", "", "TAGGED t GET b"},
	{"HELLO 3; CLIENT TRACKING ON; GET b", "", "GET b"},
	{"HELLO 3; CLIENT TRACKING ON BCAST PREFIX b", "", ""},
	{"HELLO 3; SUBSCRIBE b", "", ""},
	{"HELLO 3; PSUBSCRIBE b*", "", ""},
	{"HELLO 3; SSUBSCRIBE b", "", ""},
	{"", "MULTI; GET b", "EXEC"},
	{"WATCH a", "MULTI; GET b", "EXEC"},
	{"", "BLPOP b:USER:1 0", ""},
	{"", "TAGGED t BLPOP b:USER:2 0", ""},
	{"", "BLMOVE b:USER:3 a:USER:loot LEFT LEFT 0", ""},
	{"", "TAGGED t XREAD BLOCK 0 STREAMS perch:log:b 0", ""},
	{"", "XREAD BLOCK 0 STREAMS perch:log:b 0", ""},
	{"", "BLPOP a:USER:1 0; GET b", ""},
	{"", "BLPOP a:USER:2 0; KEYS b*", ""},
	{"", "BLPOP a:USER:3 0; EVAL_RO return(redis.call('GET','b')) 1 b", ""},
	{"", "BLPOP a:USER:4 0; XRANGE perch:log - +", ""},
}

// Package server has the same test for a node: TestNothingThatWaitsOutlivesItsRight.
func TestNothingThatWaitsAtAnEdgeOutlivesItsRight(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	hash := hashOf(t, oldPassword)
	names := []string{"keeps", "narrowed", "rekeyed", "removed"}
	var users []access.User
	for _, name := range names {
		users = append(users, access.User{Name: name, PasswordHash: hash, Write: []string{""}})
	}
	c := startCluster(t, 1, users...)
	edge := c.startEdge()
	waiters := map[string][]*waiter{}
	for _, name := range names {
		c.awaitLogin(edge.address, name, oldPassword, "PONG")
		for _, r := range lastingRequests {
			w := c.dialWaiter(edge.address, name)
			w.run(r.answered + "; ECHO begun")
			eventually(t, "the request has begun", func() bool { return strings.Contains(w.text(), "begun") || isGivenUp(w.text()) })
			w.run(r.waiting)
			waiters[name] = append(waiters[name], w)
		}
	}
	time.Sleep(500 * time.Millisecond) // A request that is later still must only be refused sooner.

	c.file.Users[1].Write = []string{"a"}
	c.file.Users[2].PasswordHash = hashOf(t, newPassword)
	c.file.Users = append(c.file.Users[:3], c.file.Users[4:]...)
	c.reload(0)
	root := c.connect(c.file.Nodes[0].Client, "root", rootPassword)
	do := func(args ...any) (reply any) {
		eventually(t, fmt.Sprint(args, " is answered"), func() bool {
			var err error
			reply, err = root.Do(t.Context(), args...).Result()
			return err == nil
		})
		return reply
	}
	do("MSET", "b", "secret", "b:secret", "1")
	do("PUBLISH", "b", "secret")
	do("SPUBLISH", "b", "secret")
	for _, name := range names {
		for i := 1; i <= 4; i++ {
			do("RPUSH", fmt.Sprint("b:", name, ":", i), "secret")
			do("RPUSH", fmt.Sprint("a:", name, ":", i), "go on")
		}
		for i, w := range waiters[name] {
			w.run(lastingRequests[i].later)
		}
	}

	told := 0
	for i, w := range waiters["keeps"] {
		eventually(t, fmt.Sprint(lastingRequests[i], " ends"), func() bool { return strings.Contains(w.text(), "secret") || isGivenUp(w.text()) })
		if strings.Contains(w.text(), "secret") {
			told++
		}
	}
	t.Logf("the user who kept its rights saw the secret in %d of %d requests", told, len(lastingRequests))
	if told == 0 {
		t.Error("so the test shows nothing")
	}
	time.Sleep(time.Second) // for the edge to try again
	for _, name := range names[1:] {
		for i, w := range waiters[name] {
			if strings.Contains(w.text(), "secret") {
				t.Errorf("%v showed the user %s %q", lastingRequests[i], name, w.text())
			}
		}
		if left := do("EXISTS", "b:"+name+":1", "b:"+name+":2", "b:"+name+":3"); left != int64(3) {
			t.Errorf("the pops of the user %s left %v lists of 3", name, left)
		}
	}
}

// isGivenUp reports whether a busy machine has made the edge fail a request.
var isGivenUp = regexp.MustCompile(`-NOLEASE|-TRYAGAIN|-UNKNOWN|\(closed\)`).MatchString
