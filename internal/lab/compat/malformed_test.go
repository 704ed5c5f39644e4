package compat

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

var searchFlag = flag.Duration("search", 0, "how long to search for panics and malformed replies; by default, for two restarts of a node")

// ownCommands are those that Redis lacks, or whose replies differ from its.
var ownCommands = commandsIn(`DELIFEQ a 1; DELEX a IFEQ 1; ZSCAN z 0; AWAITKEYS l 0.001; PUBSUB CHANNELS; FENCE lane 0; MSETFENCED lane 1 a 1;
	XADD perch:log * f v; XLEN perch:log; XRANGE perch:log - + COUNT 2; XREAD COUNT 1 BLOCK 1 STREAMS perch:log $; XREAD COUNT 1 STREAMS perch:log:a +;
	TIME; LASTTICK; LOGID; PING; ECHO x; CLIENT GETNAME; CLIENT SETNAME me; MEMORY USAGE a; FLUSHALL; ZPOPMIN z 2; LEND GET a;
	EVAL redis.call('DEL',KEYS[1])return{{1,2},false} 1 a; EVAL redis.call('DEL',KEYS[1])return{{1,2},{3},4} 1 a`)

// oddCommand may have a word too few or too many, or another command's words. One that may block keeps its time-out.
func (g *generator) oddCommand() []string {
	command := g.command(false)
	if g.IntN(5) == 0 {
		command = slices.Clone(ownCommands[g.IntN(len(ownCommands))])
	}
	mayBlock := func(name string) bool {
		name = strings.ToUpper(name)
		return name[0] == 'B' || name == "XREAD" || name == "AWAITKEYS"
	}
	other := kv.Commands[g.IntN(len(kv.Commands))].Name
	switch choice := g.IntN(12); {
	case mayBlock(command[0]) || mayBlock(other):
	case choice == 0:
		command[0] = other
	case choice == 1 && len(command) > 1:
		command = command[:len(command)-1]
	case choice == 2:
		command = append(command, g.pick([]string{"", "-1", "0", "nan", "WITHSCORES"}))
	}
	return command
}

const unusedToken = "unused-"

var unusedTokens atomic.Int64

// underToken gives some commands one of a round's few tokens, and some a token of their own.
func (g *generator) underToken(round int, command []string) []string {
	switch g.IntN(6) {
	case 0, 1:
		return command
	case 2:
		return append([]string{"ONCE", fmt.Sprint(unusedToken, unusedTokens.Add(1))}, command...)
	}
	return append([]string{"ONCE", fmt.Sprint(round/2, "-", g.IntN(3))}, command...)
}

// oddPipeline is all tagged, or else ends with an echo of its round.
func (g *generator) oddPipeline(round int) (commands [][]string) {
	if g.IntN(4) == 0 {
		for i := range 1 + g.IntN(8) {
			commands = append(commands, append([]string{"TAGGED", fmt.Sprint(round, "-", i)}, g.underToken(round, g.oddCommand())...))
		}
		return commands
	}
	for range 1 + g.IntN(6) {
		if g.IntN(3) > 0 {
			commands = append(commands, g.underToken(round, g.oddCommand()))
			continue
		}
		if g.IntN(4) == 0 {
			commands = append(commands, []string{"WATCH", "a"})
		}
		commands = append(commands, []string{"MULTI"})
		for range g.IntN(4) {
			commands = append(commands, g.oddCommand())
		}
		commands = append(commands, g.underToken(round, []string{"EXEC"}))
	}
	return append(commands, []string{"DISCARD"}, []string{"ECHO", fmt.Sprint(round)})
}

func (r reply) hasOnly(kinds string) bool {
	return strings.Contains(kinds, r.head[:1]) && !slices.ContainsFunc(r.elements, func(e reply) bool { return !e.hasOnly(kinds) })
}

// judgeForm says what is wrong with the form or the places of a pipeline's replies.
func judgeForm(commands [][]string, replies []reply, kinds string) error {
	var tags []string
	queued := 0
	for i, r := range replies {
		command := commands[i]
		switch {
		case !r.hasOnly(kinds):
			return errors.New("a reply is of the wrong protocol")
		case command[0] == "TAGGED" && len(r.elements) == 2:
			tags = append(tags, r.elements[0].text)
		case command[0] == "MULTI" && !r.failed():
			queued = 0
		case r.head == "+QUEUED":
			queued++
		case command[0] == "ONCE" && r.head == ":0" && !strings.HasPrefix(command[1], unusedToken): // An EXEC gets this if its token is settled.
		case command[len(command)-1] == "EXEC" && !r.failed() && !slices.Contains([]string{"_", "*-1", fmt.Sprint("*", queued)}, r.head):
			return errors.New("an EXEC lacks one reply for each step")
		}
	}
	for _, command := range commands {
		if command[0] == "TAGGED" && !slices.Contains(tags, command[1]) {
			return errors.New("a tag has no reply")
		}
	}
	echo, last := commands[len(commands)-1], replies[len(replies)-1]
	isLate := strings.HasPrefix(last.head, "-NOLEASE") // An edge says so if the machine is busy.
	if echo[0] == "ECHO" && last.text != echo[1] && !isLate {
		return errors.New("the replies have shifted")
	}
	return nil
}

// search sends pipelines until it is to stop. Only a node that is restarted may hang up.
func search(t *testing.T, g *generator, address, version string, isRestarted bool, stop *atomic.Bool) (answered int, _ error) {
	kinds := map[string]string{"2": "+-:$*", "3": "+-:$*_,#(%~"}[version]
	for round := 0; !stop.Load(); {
		c, err := dial(t, "tcp", address)
		if err != nil {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		_, err = c.pipeline(patience, []string{"HELLO", version})
		var commands [][]string
		for ; err == nil && !stop.Load(); round++ {
			commands = g.oddPipeline(round)
			var replies []reply
			if replies, err = c.pipeline(patience, commands...); err != nil {
				break
			}
			if fault := judgeForm(commands, replies, kinds); fault != nil {
				return answered, errors.Join(fmt.Errorf("%w: %q got %q", fault, commands, replies), c.Close())
			}
			answered += len(replies)
		}
		_ = c.Close() // It may be broken.
		if err != nil && (!isRestarted || errors.Is(err, os.ErrDeadlineExceeded)) {
			return answered, fmt.Errorf("%q: %w", commands, err)
		}
	}
	return answered, nil
}

// Commands go to a voter, to an edge, and to a reader that stops, catches up and starts empty. The cluster reports any node's crash.
func TestNoCommandCausesAPanicOrAMalformedReply(t *testing.T) {
	skipIfShort(t)
	cluster, addresses := startReaders(t, 1, 0, "use")
	reader := cluster.Config().Nodes[1]
	var stop atomic.Bool
	var searches sync.WaitGroup
	defer searches.Wait()
	defer stop.Store(true)
	for i, address := range []string{addresses[0], startEdge(t, addresses[:1]), reader.Client} {
		for j, version := range []string{"2", "3"} {
			searches.Go(func() {
				g := &generator{Rand: rand.New(rand.NewPCG(*seedFlag, uint64(2*i+j)))}
				answered, err := search(t, g, address, version, address == reader.Client, &stop)
				t.Logf("%d commands were answered in RESP%s", answered, version)
				if err != nil {
					t.Errorf("seed %d, target %d: %v", *seedFlag, i, err)
				}
			})
		}
	}
	for restarts, end := 0, time.Now().Add(*searchFlag); !t.Failed() && (restarts < 2 || time.Now().Before(end)); restarts++ {
		time.Sleep(time.Second)
		check(t, cluster.Terminate(reader.Name))
		if restarts%2 == 0 {
			check(t, os.RemoveAll(cluster.DataDir(reader.Name)))
		}
		check(t, cluster.Restart(reader.Name))
	}
	time.Sleep(time.Second)
}
