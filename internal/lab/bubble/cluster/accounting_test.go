package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/version"
)

var (
	jobSeeds     = flag.Uint64("job-seeds", 3, "how many seeds TestEveryJobIsAccountedFor plays")
	firstJobSeed = flag.Uint64("first-job-seed", 0, "and from which on")
)

// Workers pop at nodes, at edges and through the Go client, and hang up at any moment. Each seed plays every fault once, in its own
// order. Nothing is killed, so each job must reach one worker or stay in its key. A reply that crosses a hang-up is seen, and counts as delivered.
//
// Every third seed begins at feature level 4, which has only the short faults, and is upgraded in an outage.
func TestEveryJobIsAccountedFor(t *testing.T) {
	tool.SkipIfShort(t)
	for seed := *firstJobSeed; seed < *firstJobSeed+*jobSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { newWorkshop(t, seed).play() })
		})
	}
}

type workshop struct {
	*Cluster
	ledger
	seed   uint64
	random *rand.Rand

	edges []*Edge // the second has TLS
	boss  *client.Client
	app   atomic.Pointer[client.Client]

	pushed    map[string]bool // for each job, whether its push was acknowledged
	unsettled map[string]int  // delivered pops, by the line with which a stop in an outage has left them to expire
	isResting atomic.Bool
	lateness  atomic.Int64 // the longest by which a job has followed its worker's hang-up
}

var workshopPops = append([]string{"LPOP renewed", "BLPOP renewed other 0.5", "RPOP other"}, jobPops...)

func newWorkshop(t *testing.T, seed uint64) *workshop {
	o := Options{RoundTrip: time.Duration(10+seed%4*30) * time.Millisecond}
	if seed%3 == 2 {
		o.Level = version.PutBack
	}
	w := &workshop{Cluster: Start(t, o), seed: seed, random: rand.New(rand.NewPCG(seed, 0)), pushed: map[string]bool{}}
	w.received, w.unsettled = map[string]int{}, map[string]int{}
	w.edges = []*Edge{w.StartEdge("a", edge.Options{}), w.StartEdge("b", edge.Options{TLS: bubble.SelfSigned(t)})}
	w.boss = w.Client(client.Options{Region: "c"})
	w.openApp()
	for _, push := range [][]string{{"RPUSH", "list"}, {"SADD", "set"}, {"ZADD", "sorted"}} {
		for i := range 4000 {
			if push[0] == "ZADD" {
				push = append(push, fmt.Sprint(i))
			}
			push = append(push, w.newJob(true))
		}
		_, err := w.boss.Do(t.Context(), push[0], push[1:]...)
		w.check(err)
	}
	return w
}

func (w *workshop) newJob(isAcknowledged bool) string {
	job := fmt.Sprint("job-", len(w.pushed))
	w.pushed[job] = isAcknowledged
	return job
}

func (w *workshop) openApp() (old *client.Client) {
	return w.app.Swap(w.Client(client.Options{Region: "a", Timeout: time.Minute, Log: w.Log}))
}

func (w *workshop) play() {
	ctx, stop := context.WithCancel(w.t.Context())
	var working sync.WaitGroup
	for worker := range uint64(12) {
		random := rand.New(rand.NewPCG(w.seed, 1+worker))
		working.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond) {
				if !w.isResting.Load() {
					w.work(random)
				}
			}
		})
	}
	faults := []func(){w.outage, w.deafenANode, w.stopANode, w.stopAnEdge, w.replaceAnEdge, w.closeTheApp, w.fillTheDisks}
	if w.options.Level != 0 {
		w.playAll(faults)
		w.inOutage(func() { w.Operator.MaxLevel = 0 })
		_, err := w.Operator.Upgrade(ctx)
		w.check(err)
		time.Sleep(10 * time.Second)
	}
	working.Go(func() { w.produce(ctx) })
	if w.options.Level == 0 {
		w.playAll(append(faults, w.cutARegionOff, w.rename))
	}
	w.deafenANode()
	stop()
	working.Wait()
	time.Sleep(20 * time.Second)
	w.account()
}

func (w *workshop) playAll(faults []func()) {
	for _, i := range w.random.Perm(len(faults)) {
		w.pause(2)
		faults[i]()
		w.AwaitHealth()
		w.readLog()
	}
}

var unsettledCount = regexp.MustCompile(`unsettled=(\d+)`)

// readLog must keep up with the cluster's, which has only its end.
func (w *workshop) readLog() {
	for line := range strings.Lines(w.LogText()) {
		if strings.Contains(line, "cannot put back") {
			w.t.Error(line)
		}
		if count := unsettledCount.FindStringSubmatch(line); count != nil {
			w.unsettled[line], _ = strconv.Atoi(count[1])
		}
	}
}

func (w *workshop) pause(maxSeconds int) {
	time.Sleep(time.Duration(w.random.IntN(1000*maxSeconds)) * time.Millisecond)
}

// produce keeps a queue whose workers keep up with it, and whose TTL is shorter than a cut.
func (w *workshop) produce(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		if !w.isResting.Load() {
			job := w.newJob(false)
			_, err := w.boss.Do(w.t.Context(), "RPUSH", "renewed", job)
			w.pushed[job] = err == nil
		}
		_, _ = w.boss.Do(w.t.Context(), "EXPIRE", "renewed", "90") // The next may succeed.
	}
}

func (w *workshop) work(random *rand.Rand) {
	pick := func() []string { return strings.Fields(workshopPops[random.IntN(len(workshopPops))]) }
	patience := time.Duration(random.IntN(1<<random.IntN(14))) * time.Millisecond
	door := random.IntN(len(w.Nodes) + len(w.edges) + 1)
	if door == 0 {
		ctx, cancel := context.WithTimeout(w.t.Context(), patience)
		defer cancel()
		args := pick()
		reply, err := w.app.Load().Do(ctx, args[0], args[1:]...)
		w.note(textOf(reply), errors.Is(err, client.ErrUnknown))
		return
	}
	var pipeline []byte
	count := 1 + random.IntN(3)
	for range count {
		pipeline = resp.AppendCommand(pipeline, pick()...)
	}
	switch random.IntN(6) {
	case 0:
		pipeline, count = slices.Concat([]byte("MULTI\r\nPING\r\n"), pipeline, []byte("TIME\r\nEXEC\r\n")), count+4
	case 1:
		pipeline, count = resp.AppendCommand(pipeline, append([]string{"TAGGED", "1"}, pick()...)...), count+1
	}
	w.send(door-1, pipeline, count, patience)
}

// send hangs up as a client behind a proxy does, or as asyncio does over TLS. It reads on, to see what is lost that way.
func (w *workshop) send(door int, pipeline []byte, replies int, patience time.Duration) {
	addresses := append(w.File.ClientAddresses(), w.edges[0].Address, w.edges[1].Address)
	socket, err := w.Network.Local.Dial(w.t.Context(), addresses[door])
	if err != nil {
		return
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(Patience))
	if door == len(addresses)-1 {
		socket = tls.Client(socket, bubble.Trusting())
	}
	if _, err := socket.Write(pipeline); err != nil {
		return
	}
	leavesAt := time.Now().Add(patience)
	defer time.AfterFunc(patience, func() { _ = socket.(interface{ CloseWrite() error }).CloseWrite() }).Stop()
	for reader := client.NewReplyReader(socket); replies > 0; replies-- {
		reply, err := reader.Next()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			w.t.Errorf("%s never answered %q", addresses[door], pipeline)
		}
		if err != nil {
			w.note("", !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed))
			return
		}
		text := textOf(reply)
		w.note(text, strings.Contains(text, "UNKNOWN") || strings.Contains(text, "put back"))
		if late := time.Since(leavesAt); jobName.MatchString(text) && int64(late) > w.lateness.Load() {
			w.lateness.Store(int64(late))
		}
	}
}

// inOutage does something while no write can be chosen, and lets that end by itself.
func (w *workshop) inOutage(do func()) {
	w.Network.Cut(w.Nodes[0].Host, w.Nodes[1].Host)
	w.Network.Cut(w.Nodes[0].Host, w.Nodes[2].Host)
	w.Network.Cut(w.Nodes[1].Host, w.Nodes[2].Host)
	length := time.Duration(1+w.random.IntN(12)) * time.Second
	var healing sync.WaitGroup
	healing.Go(func() {
		time.Sleep(length)
		w.Network.Heal()
	})
	time.Sleep(time.Duration(w.random.Int64N(int64(length))))
	do()
	healing.Wait()
}

func (w *workshop) outage() { w.inOutage(func() {}) }

// deafen lets what a node sends take effect, and keeps it from learning that.
func (w *workshop) deafen(n *Node) {
	for _, other := range w.Nodes {
		if other != n {
			w.Network.CutOneWay(other.Host, n.Host)
		}
	}
}

func (w *workshop) deafenANode() {
	w.deafen(w.Nodes[w.random.IntN(len(w.Nodes))])
	w.pause(8)
	w.Network.Heal()
}

func (w *workshop) stopANode() {
	n := w.Nodes[w.random.IntN(len(w.Nodes))]
	w.inOutage(n.Stop)
	n.Start()
}

func (w *workshop) stopAnEdge() {
	e := w.edges[w.random.IntN(len(w.edges))]
	w.inOutage(e.Stop)
	e.Start()
}

func (w *workshop) replaceAnEdge() {
	e := w.edges[w.random.IntN(len(w.edges))]
	w.inOutage(e.server.Load().Retire)
	w.check(e.Wait())
	e.Start()
}

func (w *workshop) closeTheApp() { w.inOutage(w.openApp().Close) }

func (w *workshop) fillTheDisks() {
	for free := uint64(8 << 30); w.boss.Set(w.t.Context(), "probe", nil) == nil; free -= free / 8 {
		for _, n := range w.Nodes {
			n.disk.free.Store(free)
		}
		time.Sleep(500 * time.Millisecond)
	}
	w.outage()
	for _, n := range w.Nodes {
		n.disk.free.Store(0)
	}
}

// cutARegionOff lasts ten minutes, after which the node needs a snapshot. The workers rest for most of that, to save the test's time.
func (w *workshop) cutARegionOff() {
	w.deafen(w.Nodes[0])
	for _, n := range w.Nodes[1:] {
		w.Network.CutOneWay(n.Host, w.edges[0].Host)
	}
	w.pause(2)
	w.Network.Isolate(w.Nodes[0].Host, w.edges[0].Host)
	w.pause(5)
	w.isResting.Store(true)
	w.outrunTheLog(w.Nodes[2])
	time.Sleep(10 * time.Minute)
	w.Network.Heal()
	w.isResting.Store(false)
}

func (w *workshop) rename() {
	w.deafen(w.Nodes[0])
	w.pause(2)
	_, _ = w.boss.Do(w.t.Context(), "RENAME", "list", "other") // No job may be lost either way.
	w.pause(5)
	w.Network.Heal()
}

func (w *workshop) account() {
	for _, read := range []string{"LRANGE list 0 -1", "LRANGE other 0 -1", "LRANGE renewed 0 -1", "SMEMBERS set", "ZRANGE sorted 0 -1"} {
		args := strings.Fields(read)
		left, err := w.boss.Do(w.t.Context(), args[0], args[1:]...)
		w.check(err)
		w.note(textOf(left), false)
	}
	log, err := w.boss.Do(w.t.Context(), "XRANGE", "perch:log", "4", "+")
	w.check(err)
	for job, isAcknowledged := range w.pushed {
		if count := w.received[job]; count > 1 || count == 0 && isAcknowledged {
			w.t.Errorf("%s came %d times", job, count)
			for _, entry := range log.Elems {
				if text := textOf(entry); len(text) < 1000 && slices.Contains(jobName.FindAllString(text, -1), job) {
					w.t.Logf("%q", text)
				}
			}
		}
	}
	if late := time.Duration(w.lateness.Load()); late > 2*time.Millisecond {
		w.t.Errorf("a job was sent %v after its worker had hung up", late)
	}
	if w.t.Logf("%d pops were in doubt, or had lost their workers", w.doubts); w.doubts < 100 {
		w.t.Error("those are too few")
	}
	w.readLog()
	unsettled := 0
	for _, count := range w.unsettled {
		unsettled += count
	}
	w.expectHeld(unsettled)
}
