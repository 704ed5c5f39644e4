package cluster

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// A shop has a balance of 100, an application's machine, and two ways into the cluster.
type shop struct {
	*Cluster
	app       *bubble.Host
	addresses [2]string
	first     *bubble.Host // that has the first address
	crash     func()
}

// inShop runs a test at nodes, and at edges.
func inShop(t *testing.T, test func(*testing.T, *shop)) {
	for _, way := range []string{"node", "edge"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c := Start(t, Options{})
				s := &shop{Cluster: c, app: c.Network.NewHost("a")}
				s.addresses, s.first, s.crash = [2]string{c.Nodes[0].Client, c.Nodes[1].Client}, c.Nodes[0].Host, c.Nodes[0].Crash
				if way == "edge" {
					a, b := c.StartEdge("a", edge.Options{}), c.StartEdge("b", edge.Options{})
					s.addresses, s.first, s.crash = [2]string{a.Address, b.Address}, a.Host, a.Crash
				}
				s.elsewhere("SET coins 100", "+OK")
				test(t, s)
			})
		})
	}
}

type talker struct {
	t *testing.T
	net.Conn
	input []byte
}

func (s *shop) dialFrom(host *bubble.Host, way int) *talker {
	socket, err := host.Dial(s.t.Context(), s.addresses[way])
	s.check(err)
	s.t.Cleanup(func() { _ = socket.Close() })
	return &talker{t: s.t, Conn: socket}
}

func (s *shop) dial(way int) *talker { return s.dialFrom(s.app, way) }

// elsewhere sends commands from another machine.
func (s *shop) elsewhere(commands, want string) {
	s.t.Helper()
	s.dialFrom(s.Network.Local, 1).ask(commands, want)
}

// say sends commands that are separated by "; ", and returns the last reply on one line.
func (k *talker) say(commands string) (reply string) {
	var packet []byte
	for command := range strings.SplitSeq(commands, "; ") {
		packet = resp.AppendCommand(packet, strings.Fields(command)...)
	}
	_, _ = k.Write(packet)
	for range 1 + strings.Count(commands, "; ") {
		reply = k.next()
	}
	return reply
}

func (k *talker) next() string {
	_ = k.SetReadDeadline(time.Now().Add(10 * time.Second))
	for buffer := make([]byte, 4096); ; {
		if len(k.input) > 0 && k.input[0] == '>' { // The scanner knows no pushes.
			k.input[0] = '*'
		}
		if length, err := new(resp.Scanner).Scan(k.input); err == nil {
			reply := k.input[:length]
			k.input = k.input[length:]
			return strings.Join(strings.Fields(string(reply)), " ")
		}
		n, err := k.Read(buffer)
		if err != nil {
			return err.Error()
		}
		k.input = append(k.input, buffer[:n]...)
	}
}

func (k *talker) ask(commands, want string) *talker {
	k.t.Helper()
	if got := k.say(commands); !strings.HasPrefix(got, want) {
		k.t.Errorf("%s got %q, want %q", commands, got, want)
	}
	return k
}

const (
	spend   = "MULTI; SET coins 90; EXEC"
	ran     = "*1 +OK"
	null    = "*-1"
	aborted = "-EXECABORT"
)

// loseWatch has the application watch the balance, and lose its connection. Another then spends it all.
func (s *shop) loseWatch(lose func(*talker)) {
	lose(s.dial(0).ask("WATCH coins; GET coins", "$3 100"))
	time.Sleep(2 * time.Second)
	s.elsewhere("SET coins 0", "+OK")
}

func hangUp(k *talker) { _ = k.Close() }

// The commands are those of a library that reconnects unnoticed, and does not send its WATCH again.
func TestATransactionDoesNotOutliveTheConnectionOfItsWatch(t *testing.T) {
	tool.SkipIfShort(t)
	for name, lose := range map[string]func(*shop, *talker){
		"close":     func(_ *shop, k *talker) { hangUp(k) },
		"reset":     func(s *shop, _ *talker) { s.app.ResetConnections() },
		"crash":     func(s *shop, _ *talker) { s.crash() },
		"half-open": func(s *shop, _ *talker) { s.Network.Cut(s.app, s.first) },
	} {
		t.Run(name, func(t *testing.T) {
			inShop(t, func(_ *testing.T, s *shop) {
				s.loseWatch(func(k *talker) { lose(s, k) })
				s.dial(1).ask(spend, aborted)
				if name != "half-open" { // It looks like a watch that is in use.
					s.dial(1).ask("MULTI; SET sword 1; EXEC", aborted)
				}
				s.dial(1).ask("WATCH price; "+spend, null)
				s.dial(1).ask("MULTI; GET coins; EXEC; MULTI; DISCARD; "+spend, aborted)
				s.dial(1).ask("WATCH price; "+spend+"; UNWATCH; GET coins", "$1 0")
				if name == "crash" { // The others would show no more.
					time.Sleep(100 * time.Second)
					s.dial(1).ask(spend, aborted)
				}
				s.elsewhere("MGET coins sword", "*2 $1 0 $-1")
			})
		})
	}
}

// The INFO has an edge open its line before it knows the library.
const asIoredis = "INFO server; CLIENT SETINFO LIB-NAME ioredis; "

func TestASilentLibrarysFirstTransactionIsStoppedWhateverItsKeysAndAddress(t *testing.T) {
	const forge = "MULTI; SET sword 1; EXEC"
	for name, lose := range map[string]func(*shop, *talker){
		"close":     func(_ *shop, k *talker) { hangUp(k) },
		"half-open": func(s *shop, _ *talker) { s.Network.Cut(s.app, s.first) },
	} {
		t.Run(name, func(t *testing.T) {
			inShop(t, func(_ *testing.T, s *shop) {
				older := s.dial(1).ask(asIoredis+"PING", "+PONG")
				time.Sleep(time.Second)
				lose(s, s.dial(0).ask(asIoredis+"WATCH coins", "+OK"))
				time.Sleep(time.Second)
				s.dial(1).ask(asIoredis+"MULTI; SET shield 1; EXEC", ran)
				s.elsewhere("SET coins 0", "+OK")
				for range 10 { // That is more than the strays of a lost watch.
					s.dial(1).ask(asIoredis+forge, aborted)
				}
				s.elsewhere(asIoredis+forge, aborted)
				s.dial(1).ask(asIoredis+"WATCH price; "+forge, null)
				s.dial(1).ask(asIoredis+"PING", "+PONG").ask("MULTI; GET price; EXEC", aborted).ask("MULTI; GET price; EXEC", "*1").ask(forge, aborted)
				s.dial(1).ask(asIoredis+"MULTI; DISCARD; HELLO 3; "+forge, aborted) // An edge opens another line for that.
				s.elsewhere("EXISTS sword", ":0")

				older.ask(forge, ran)
				s.elsewhere(forge, ran)
				s.dial(1).ask(asIoredis+"WATCH coins; "+forge, ran)
				s.dial(1).ask(asIoredis+forge, aborted).ask(forge, ran)
			})
		})
	}
}

func TestAnotherLibrarysWatchIsNotHeldStrictlyAgainstASilentOne(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		s.loseWatch(func(*talker) {})
		s.dial(1).ask(asIoredis+"MULTI; SET sword 1; EXEC", ran)
		s.elsewhere(asIoredis+spend, ran)
	})
}

// A pool hands the connection to a caller that has watched nothing, and looks for no null.
func TestTheTransactionAfterAFailedWatchGetsAnError(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		k := s.dial(0)
		failInOutage := func() {
			s.Network.Isolate(s.first, s.app)
			k.ask("WATCH coins", "-")
			s.Network.Heal()
			time.Sleep(5 * time.Second)
		}
		for _, fail := range []func(){failInOutage, func() { k.ask("WATCH perch:log", "-ERR") }, func() { k.ask("ONCE t WATCH coins", "-ERR") }} {
			k.ask("WATCH price", "+OK")
			fail()
			k.ask(spend, aborted)
			fail()
			k.ask("WATCH price; "+spend, null) // This caller has watched, and starts again.
			fail()
			k.ask("MULTI; GET coins; EXEC", aborted)
		}
		k.ask("WATCH perch:log; MULTI; SET coins 90; ONCE w:t EXEC", null).ask("GET coins", "$3 100").ask(spend, ran)
	})
}

func TestALostWatchStopsOnlyTheFirstTransactionOfALaterConnection(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		older := s.dial(1).ask("PING", "+PONG")
		time.Sleep(time.Second)
		s.loseWatch(hangUp)
		older.ask(spend, ran)
		s.elsewhere(spend, ran)
		s.dial(1).ask("UNWATCH; "+spend, ran)
		s.dial(1).ask("WATCH coins; "+spend, ran)
		s.dial(1).ask(spend+"; "+spend, ran)
		s.dial(1).ask(spend, aborted).ask("HELLO 3; "+spend, ran) // An edge opens another line for that.
	})
}

func TestAWatchThatHasEndedOrNotChangedStopsNobody(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		for i, end := range []string{"QUIT", "MULTI; QUIT", "RESET", "UNWATCH", "MULTI; DISCARD", "MULTI; EXEC"} {
			k := s.dial(0).ask(fmt.Sprint("WATCH k", i), "+OK")
			k.say(end)
			hangUp(k)
			s.elsewhere(fmt.Sprint("INCR k", i), ":1")
		}
		hangUp(s.dial(0).ask("WATCH unchanged", "+OK"))
		time.Sleep(time.Second)
		s.dial(1).ask(spend, ran)
	})
}

func TestAChangedWatchThatIsKeptOpenStopsNoTransactionOnOtherKeys(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		s.loseWatch(func(*talker) {})
		for way := range 2 {
			s.dial(way).ask("MULTI; SET sword 1; EXEC", ran)
			s.dial(way).ask("WATCH sword; MULTI; SET sword 1; EXEC", ran)
		}
	})
}

// The writes behind the EXEC wait with it.
func TestANewConnectionsTransactionWaitsForAWatchThatIsInUse(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		watcher := s.dial(0).ask("WATCH coins", "+OK")
		s.elsewhere("SET coins 0", "+OK")
		defer time.AfterFunc(500*time.Millisecond, func() { watcher.ask(spend, null) }).Stop()
		s.dial(1).ask("WATCH price; MULTI; GET coins; APPEND order a; ONCE w:t EXEC; APPEND order b; GET order", "$2 ab")
	})
}

func TestAWatchedExecThatIsSentAgainElsewhereNeverRunsUnwatched(t *testing.T) {
	inShop(t, func(_ *testing.T, s *shop) {
		const spendOnce = "MULTI; SET coins 90; ONCE w:t EXEC"
		s.dial(0).ask("WATCH coins; MULTI; SET coins 90; ONCE t EXEC", aborted)
		first := s.dial(0).ask("WATCH coins; GET coins", "$3 100")
		s.Network.Isolate(s.first, s.app)
		first.ask(spendOnce, "-")
		s.elsewhere("SET coins 0", "+OK")
		s.elsewhere(spendOnce, null)
		s.Network.Heal()
		time.Sleep(3 * time.Second)
		s.elsewhere("GET coins", "$1 0")

		s.elsewhere("WATCH coins; MULTI; INCR coins; ONCE w:u EXEC", "*1 :1")
		s.elsewhere("ONCE w:u MULTI; INCR coins; EXEC", "*1 :1")
		s.elsewhere("MULTI; INCR coins; ONCE v EXEC", "*1 :2")
	})
}
