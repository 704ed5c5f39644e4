package server

import (
	"encoding/base64"
	"fmt"
	"testing"

	"crypto/pbkdf2"
	"crypto/sha256"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/sys/access"
)

// A reloadable is a node whose users a test changes.
type reloadable struct {
	*node
	root, game access.User
}

// quickHash has one iteration. A real one takes seconds under the race detector.
func quickHash(t *testing.T, password string) string {
	key, err := pbkdf2.Key(sha256.New, password, []byte("salt"), 1, sha256.Size)
	check(t, err)
	return "pbkdf2-sha256$1$salt$" + base64.RawURLEncoding.EncodeToString(key)
}

func startReloadable(t *testing.T, o Options) *reloadable {
	hash := quickHash(t, password)
	n := &reloadable{
		root: access.User{Name: "default", PasswordHash: hash, Admin: []string{""}},
		game: access.User{Name: "game", PasswordHash: hash, Write: []string{"a", "b"}},
	}
	o.Users = access.NewUsers([]access.User{n.root, n.game})
	n.node = startNode(t, o)
	return n
}

func (n *reloadable) reload(users ...access.User) { n.UsersChanged(n.options.Users.Replace(users)) }

func TestOpenConnectionsFollowTheirUsersRights(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startReloadable(t, Options{})
		plain, transaction := n.as("game"), n.as("game")
		transaction.send("MULTI; SET b 1").expect("+OK", "+QUEUED")
		n.game.Write = []string{"a", "c"}
		n.game.Read = []string{"b"}
		n.reload(n.root, n.game)
		plain.send("SET a 1; SET b 1; SET c 1; GET b").expect("+OK", "-NOPERM ...", "+OK", "$-1")
		transaction.send("EXEC").expect("-EXECABORT ...")

		n.reload(n.root)
		plain.expect("EOF")
		n.dial().send("AUTH game " + password).expect("-WRONGPASS ...")
	})
}

func TestAPasswordIsReplacedByWayOfASecond(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const next = "the-one-that-follows"
		n := startReloadable(t, Options{})
		old, missed := n.as("game"), n.as("game")
		hash := quickHash(t, next)
		n.game.SecondPasswordHash = hash
		n.reload(n.root, n.game)
		moved := n.dial()
		moved.send("AUTH game " + next).expect("+OK")
		old.send("SET a 1").expect("+OK")
		n.as("game")

		n.game.PasswordHash, n.game.SecondPasswordHash = hash, ""
		changes := n.options.Users.Replace([]access.User{n.root, n.game})
		missed.send("GET a").expect("-NOAUTH ...", "EOF")
		n.UsersChanged(changes)
		old.expect("EOF")
		moved.send("GET a").expect("1")
		n.dial().send("AUTH game " + password).expect("-WRONGPASS ...")
	})
}

func TestListenersFollowTheirUsersRights(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startReloadable(t, Options{})
		root, subscriber, tracker := n.as("default"), n.as("game"), n.as("game")
		subscriber.send("SUBSCRIBE a").expect("[subscribe a :1]")
		tracker.send("HELLO 3; CLIENT TRACKING ON; GET a").expect("%[server ...", "+OK", "_")

		n.game.Read = []string{"c"}
		n.reload(n.root, n.game)
		subscriber.send("SUBSCRIBE c").expect("[subscribe c :2]")
		tracker.send("GET c").expect("_")
		root.send("SET c 1").expect("+OK")
		tracker.await(">[invalidate [c]]")

		n.game.Read = nil
		changes := n.options.Users.Replace([]access.User{n.root, n.game})
		root.send("PUBLISH c secret; PUBLISH a open").expect(":...", ":...")
		subscriber.expect("[message a open]")
		n.UsersChanged(changes)
		subscriber.expect("EOF")
		tracker.await("EOF")
	})
}

func TestCachesEndWithARightToRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startReloadable(t, Options{})
		n.lends()
		c := n.as("game")
		start := c.renew(sublease.Position{}).Next
		c.send("LEND GET b").expect(withLoan(start, "$-1"))
		whole := n.game
		n.game.Write = []string{"a"}
		n.reload(n.root, n.game)
		c.send("LEND GET b").expect("-NOPERM ...")
		n.reload(n.root, whole)
		if g := c.renew(start); g.Next.Ring == start.Ring {
			t.Errorf("the loans from before are renewed: %+v", g)
		}
	})
}

func TestABlockedReadEndsWithItsRight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startReloadable(t, Options{})
		n.game.Read = []string{""}
		n.reload(n.root, n.game)
		c := n.as("game")
		c.send("XREAD BLOCK 0 STREAMS perch:log $").sync()
		n.game.Read = nil
		n.reload(n.root, n.game)
		c.expect("-NOLEASE...", "EOF")
	})
}

func TestPlacesAreDividedAmongTheUsersOfTheMoment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const places = 32
		n := startReloadable(t, Options{MaxConnections: places})
		var held []*client
		for range 8 {
			held = append(held, n.as("game"))
		}
		users := []access.User{n.root, n.game}
		for i := range 3 {
			users = append(users, access.User{Name: fmt.Sprint("new", i), PasswordHash: n.game.PasswordHash})
		}
		n.reload(users...)
		for _, c := range held {
			check(t, c.Close())
		}
		n.eventually("all have gone", func() bool { return n.Stats().Connections == 0 })
		taken := 0
		for _, user := range users {
			before := taken
			for n.dial().send("AUTH "+user.Name+" "+password).reply() == "+OK" {
				taken++
			}
			if taken == before {
				t.Errorf("no place was kept for %s", user.Name)
			}
		}
		if taken != places {
			t.Errorf("the users took %d places of %d", taken, places)
		}
	})
}

func TestAWriteInFlightOutlastsTheLossOfAnotherRight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startReloadable(t, Options{})
		writer := n.as("game")
		n.manual.Store(true)
		writer.send("INCR a")
		write := n.nextCall()
		n.manual.Store(false)
		for _, c := range n.connections(func(Client) bool { return true }) {
			if c.mayBeBlocked() {
				t.Error("the connection would be closed")
			}
		}
		n.game.Write = []string{"a"}
		n.reload(n.root, n.game)
		n.carryOut(write)
		writer.expect(":1")
		writer.send("INCR a").expect(":2")
	})
}
