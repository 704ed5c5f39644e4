package server

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

// entries sends an XREAD, and returns its reply without times or the framing of its fields.
func (c *client) entries(command string) string {
	return plainEntries(c.send(command).reply())
}

func plainEntries(reply string) string {
	reply = regexp.MustCompile(` time \d+|[*$]\d+\r\n`).ReplaceAllString(reply, "")
	return strings.Join(strings.Fields(reply), " ")
}

func TestAUserFollowsAPrefixAndLearnsNothingOfOtherKeys(t *testing.T) {
	n := startGuarded(t)
	admin, game := n.as("default"), n.as("game")
	admin.send("SET ban:1 a; SET secret b; SET ban:1 c NX; MSET ban:2 d secret e").expect("+OK", "+OK", "$-1", "+OK")
	admin.send("MULTI; DEL ban:1; PUBLISH secret f; EXEC; FLUSHALL; SET secret g").expect("+OK", "+QUEUED", "+QUEUED", "[:1 :0]", "+OK", "+OK")
	for command, want := range map[string]string{
		"XREAD STREAMS perch:log:ban: 0": "[[perch:log:ban: [" +
			"[1-0 [keys ban:1 command SET ban:1 a result +OK user default]] " +
			"[4-0 [keys ban:2 user default]] " +
			"[5-0 [keys ban:1 user default]] " +
			"[6-0 [keys command FLUSHALL result +OK user default]]]]]",
		"XREAD COUNT 1 STREAMS perch:log:ban: 1": "[[perch:log:ban: [[4-0 [keys ban:2 user default]]]]]",
		"XREAD STREAMS perch:log:ban: +":         "[[perch:log:ban: [[7-0 [keys ]]]]]",
		"XREAD STREAMS perch:log:ban: 6":         "*-1",
		"XREAD BLOCK 1 STREAMS perch:log:ban: $": "*-1",
	} {
		if got := game.entries(command); got != want {
			t.Errorf("%s:\n got %s\nwant %s", command, got, want)
		}
	}
	game.send("XREAD STREAMS perch:log:ba 0; XREAD STREAMS perch:log: 0; XREAD STREAMS perch:log 0").expect("-NOPERM ...", "-NOPERM ...", "-NOPERM ...")
	admin.send("XRANGE perch:log:ban: - +; XLEN perch:log:ban:").expect("-ERR only XREAD...", "-ERR only XREAD...")
	if got := admin.entries("XREAD COUNT 5 STREAMS perch:log +"); !regexp.MustCompile(`^\[\[perch:log \[\[7-0 .* user default]]]]]$`).MatchString(got) {
		t.Errorf("the last entry is %s", got)
	}
}

func TestFollowersOfPrefixesGetEachOfTheirEntriesOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const writes = 6000
		n := startNode(t, Options{})
		steps := []int{2, 30, 1500}
		followers := map[int]*client{}
		for _, step := range steps {
			followers[step] = n.dial().send(fmt.Sprintf("XREAD BLOCK 0 STREAMS perch:log:%d: 0", step))
		}
		writer := n.dial()
		for position := 1; position <= writes; position++ {
			command := "MSET other x"
			for _, step := range steps {
				if position%step == 0 {
					command += fmt.Sprintf(" %d:%d x", step, position)
				}
			}
			writer.send(command).expect("+OK")
		}
		for step, c := range followers {
			for last := 0; last < writes; {
				found := regexp.MustCompile(`\[(\d+)-0 \[keys (\S+) `).FindAllStringSubmatch(plainEntries(c.reply()), -1)
				if len(found) == 0 {
					t.Fatalf("nothing after %d for step %d", last, step)
				}
				for _, entry := range found {
					last += step
					if entry[1] != fmt.Sprint(last) || entry[2] != fmt.Sprintf("%d:%d", step, last) {
						t.Fatalf("got %q in place of entry %d for step %d", entry[0], last, step)
					}
				}
				c.send(fmt.Sprintf("XREAD BLOCK 0 STREAMS perch:log:%d: %d", step, last))
			}
		}
	})
}

func TestReadsShareOnlyABarrierThatFollowsThemAll(t *testing.T) {
	var all barriers
	submitted := make(chan machine.Done, 2*maxBarriersInFlight)
	submit := func(done machine.Done) { submitted <- done }
	for range maxBarriersInFlight {
		all.join(submit)
	}
	first, second := all.join(submit), all.join(submit)
	if first != second || len(submitted) != maxBarriersInFlight {
		t.Fatalf("%d barriers are in flight", len(submitted))
	}
	for range maxBarriersInFlight {
		(<-submitted)([]byte("early"), nil)
	}
	done := <-submitted
	if all.join(submit) == first {
		t.Error("a read joined a barrier that was in flight")
	}
	done([]byte("shared"), nil)
	if <-first.passed; string(first.reply) != "shared" {
		t.Errorf("they got the reply %q", first.reply)
	}
}

func TestAFollowerOfAnEmptyLogGetsAPosition(t *testing.T) {
	c := startNode(t, Options{}).dial()
	for _, command := range []string{"XREAD STREAMS perch:log:ban: +", "XREAD BLOCK 0 STREAMS perch:log:ban: +"} {
		if got := c.entries(command); got != "[[perch:log:ban: [[0-0 [keys ]]]]]" {
			t.Errorf("%s: %s", command, got)
		}
	}
}

func TestAFollowerMayStartAtTheOldestEntryAndIsToldOfABadID(t *testing.T) {
	n := startGuarded(t)
	admin, game := n.as("default"), n.as("game")
	admin.send("MSET ban:1 a secret b").expect("+OK")
	if got := game.entries("XREAD STREAMS perch:log:ban: -"); !strings.HasPrefix(got, "[[perch:log:ban: [[1-0 [keys ban:1 ") {
		t.Errorf("got %s", got)
	}
	if got := admin.entries("XREAD STREAMS perch:log -"); !strings.HasPrefix(got, "[[perch:log [[1-0 ") {
		t.Errorf("got %s", got)
	}
	game.send("XREAD STREAMS perch:log:ban: x").expect("-ERR Invalid stream ID...")
}

func TestOneReadFollowsSeveralPrefixes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startGuarded(t)
		admin, game := n.as("default"), n.as("game")
		game.send("XREAD BLOCK 0 STREAMS perch:log:ban: perch:log:ent: $ $")
		synctest.Wait()
		time.Sleep(time.Second)
		admin.send("MSET ent:1 a secret b; MSET ban:1 c ent:2 d").expect("+OK", "+OK")
		if got := plainEntries(game.reply()); !strings.Contains(got, "[perch:log:ent: [[1-0 [keys ent:1 ") {
			t.Errorf("the blocked read got %s", got)
		}
		want := "[[perch:log:ban: [[2-0 [keys ban:1 user default]]]] [perch:log:ent: [[1-0 [keys ent:1 user default]] [2-0 [keys ent:2 user default]]]]]"
		if got := game.entries("XREAD STREAMS perch:log:ban: perch:log:ban:9 perch:log:ent: 0 0 0"); got != want {
			t.Errorf("got %s", got)
		}
		game.send("XREAD STREAMS perch:log:ban: perch:log:secret 0 0; XREAD STREAMS perch:log:ban: perch:log 0 0").expect("-NOPERM ...", "-ERR one XREAD takes...")
	})
}
