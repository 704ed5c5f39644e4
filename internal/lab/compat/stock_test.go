package compat

import (
	"bufio"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// -hard-faults checks that stock clients leave a node that is killed or stays frozen. Its gain was not measured,
// and no reason for leaving it off is recorded. Pass it after a change to Sentinel or to a client's version.
// journal/runs/outside-check-5.md has a run (K1).
var hardFaults = flag.Bool("hard-faults", false, "also run the stock clients through a crash and a freeze that does not end")

// faults is what both kinds of cluster can suffer.
type faults interface {
	Terminate(node string) error
	Restart(node string) error
	Pause(node string) error
	Resume(node string) error
}

// A stage is a cluster with stock clients at work in one region.
type stage struct {
	*testing.T
	faults  faults
	file    *config.Cluster
	job     job
	drivers []*driver
	down    string // a node that cannot be asked anything
}

// newStage gives the clients their own region's sentinels first, as the page says.
func newStage(t *testing.T, f faults, file *config.Cluster, j job) *stage {
	var far []string
	for _, n := range file.Nodes {
		if n.Region == j.Region {
			j.Sentinels = append(j.Sentinels, n.Sentinel)
			j.Ping = n.Client
		} else {
			far = append(far, n.Sentinel)
		}
	}
	j.Sentinels = append(j.Sentinels, far[:2]...)
	s := &stage{T: t, faults: f, file: file, job: j}
	for _, n := range file.Nodes {
		await(t, n.Name+" sends the region's clients home", func() bool {
			master := s.ask(n.Sentinel, "SENTINEL", "GET-MASTER-ADDR-BY-NAME", j.Region)
			return slices.Contains(s.home(), s.nodeAt(strings.Join(master.texts(), ":")))
		})
	}
	return s
}

func (s *stage) home() (nodes []string) {
	for _, n := range s.file.Nodes {
		if n.Region == s.job.Region {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

func (s *stage) nodeAt(address string) string {
	for _, n := range s.file.Nodes {
		if n.Client == address {
			return n.Name
		}
	}
	return ""
}

// ask sends one command on a connection of its own.
func (s *stage) ask(address string, args ...string) reply {
	s.Helper()
	c := s.logIn(address)
	defer func() { _ = c.Close() }()
	return c.do(args...)
}

func (s *stage) logIn(address string) session {
	s.Helper()
	trust, err := certs.ForClient(s.file)
	check(s, err)
	var socket net.Conn
	if trust == nil {
		socket, err = net.Dial("tcp", address)
	} else {
		socket, err = tls.Dial("tcp", address, trust)
	}
	check(s, err)
	c := session{&conn{socket, bufio.NewReader(socket)}, s.T}
	if s.job.User != "" {
		c.do("AUTH", s.job.User, s.job.Password)
	}
	return c
}

// watchBystanders follows a sentinel while one node suffers a fault. The function that it returns says which
// nodes were taken off their own region's list meanwhile, apart from that one once, as when a busy machine costs them their leases.
//
// That is a second fault, for which docs/sentinel.md allows reads to be refused. That the first never causes it is judged on
// simulated time, by cluster.TestAStopOrAFreezeCostsNoOtherNodeItsLease, sim.TestNoReadFailsWhileANodeStopsAndReturns
// and sim.TestNoReadFailsInAShortFreeze. Answers are judged in any case.
func (s *stage) watchBystanders(faulty string) (lapsed func() []string) {
	c := s.logIn(s.file.Nodes[len(s.file.Nodes)-1].Sentinel)
	c.do("SUBSCRIBE", "+sdown")
	check(s, c.SetDeadline(time.Time{}))
	found := make(chan []string, 1)
	go func() {
		var names []string
		for event, err := readReply(c.in); err == nil; event, err = readReply(c.in) {
			text := strings.Join(event.texts(), " ")
			for _, n := range s.file.Nodes {
				if strings.Contains(text, " "+n.Replica+" ") && strings.Contains(text, " @ "+n.Region+" ") {
					names = append(names, n.Name)
				}
			}
		}
		if first := slices.Index(names, faulty); first >= 0 {
			names = slices.Delete(names, first, first+1)
		}
		found <- names
	}()
	return func() []string {
		_ = c.Close() // which ends the reading
		names := <-found
		s.Logf("these other nodes left their lists: %v", names)
		return names
	}
}

// A starved node refuses a read or, if it does not run at all, leaves it to the client's time-out.
var starvedRead = regexp.MustCompile(`NOLEASE|connection pool timeout|i/o timeout`)

// judgeFailedReads fails the test for any of them, but for starved ones if the machine has cost other nodes their leases.
func (s *stage) judgeFailedReads(d *driver, failed []request, when string, lapsed []string) {
	if len(failed) == 0 {
		return
	}
	complain := s.Errorf
	hasOtherCause := func(r request) bool { return !starvedRead.MatchString(r.failure) }
	if len(lapsed) > 0 && !slices.ContainsFunc(failed, hasOtherCause) {
		complain = s.Logf
	}
	complain("%s: %s, reads: %s", d.Client, when, describe(failed))
}

func (s *stage) master() string {
	last := s.file.Nodes[len(s.file.Nodes)-1]
	return s.nodeAt(strings.Join(s.ask(last.Sentinel, "SENTINEL", "GET-MASTER-ADDR-BY-NAME", s.job.Region).texts(), ":"))
}

// sendHome does as `perch master home` does, once the region's nodes are back.
func (s *stage) sendHome() {
	trust, err := certs.ForClient(s.file)
	check(s, err)
	operator := admin.NewClient(s.file, access.Login{User: s.job.User, Password: s.job.Password, TLS: trust}, io.Discard)
	await(s.T, "the region is handed back", func() bool {
		if _, err := operator.SendMastersHome(s.Context()); err != nil {
			s.Log(err)
		}
		return slices.Contains(s.home(), s.master())
	})
}

var counters = regexp.MustCompile(`perch_(writes|reads_\w+):\d+`)

// workElsewhere returns the counters of clients' reads and writes at all nodes but some.
func (s *stage) workElsewhere(nodes []string) map[string]string {
	work := map[string]string{}
	for _, n := range s.file.Nodes {
		if !slices.Contains(nodes, n.Name) && n.Name != s.down {
			work[n.Name] = fmt.Sprint(counters.FindAllString(s.ask(n.Client, "INFO").text, -1))
		}
	}
	return work
}

// awaitClientsAt waits for a stretch in which every client's requests all succeed, and no other
// node does any of them. The stretch is long enough for a pool to use all of its connections.
func (s *stage) awaitClientsAt(nodes ...string) {
	s.Helper()
	began := time.Now()
	var obstacle string
	defer func() {
		s.Logf("waited %v for clients at %v, in the end for: %.300s", time.Since(began).Round(time.Second), nodes, obstacle)
	}()
	await(s.T, fmt.Sprint("the clients are all at ", nodes), func() bool {
		before := s.workElsewhere(nodes)
		from := time.Now()
		time.Sleep(2 * time.Second)
		for _, d := range s.drivers {
			d.mustRun()
			for _, kind := range []string{"read", "write"} {
				if succeeded, failed := d.since(from, kind); len(succeeded) < 10 || len(failed) > 0 {
					obstacle = fmt.Sprintf("%s, with %d good %ss and %s", d.Client, len(succeeded), kind, describe(failed))
					return false
				}
			}
		}
		after := s.workElsewhere(nodes)
		if !maps.Equal(before, after) {
			obstacle = fmt.Sprint("work elsewhere: ", before, after)
		}
		return maps.Equal(before, after)
	})
}

var ports = regexp.MustCompile(`:\d+`)

func describe(failed []request) string {
	counts := map[string]int{}
	for _, r := range failed {
		counts[ports.ReplaceAllString(r.failure, "")]++
	}
	return fmt.Sprint(len(failed), " failed ", counts)
}

// audit reads back a driver's writes. It returns how many applied twice, and fails the test
// if an acknowledged one is missing or a read was stale.
func (s *stage) audit(d *driver, from time.Time) (twice int) {
	succeeded, failed := d.since(from, "write")
	for writes := range slices.Chunk(slices.Concat(succeeded, failed), 500) {
		command := []string{"MGET"}
		for _, w := range writes {
			command = append(command, d.Prefix+strconv.Itoa(w.key))
		}
		var values reply
		await(s.T, "the writes can be read back", func() bool {
			values = s.ask(s.file.Nodes[len(s.file.Nodes)-1].Client, command...)
			return !values.failed()
		})
		for i, value := range values.texts() {
			if value == "" && writes[i].failure == "" {
				s.Errorf("%s: write %d was acknowledged, and is missing", d.Client, writes[i].key)
			}
			if value != "" && value != "1" {
				twice++
			}
		}
	}
	_, failedReads := d.since(from, "read")
	if text := describe(failedReads); strings.Contains(text, "stale") {
		s.Errorf("%s: reads: %s", d.Client, text)
	}
	return twice
}

// stopAndReturn takes the master away with SIGTERM, and brings it back. No read may fail.
func (s *stage) stopAndReturn(standIns ...string) {
	from := time.Now()
	s.down = s.master()
	stopped := s.down
	endWatch := s.watchBystanders(stopped)
	check(s, s.faults.Terminate(stopped))
	s.awaitClientsAt(standIns...)
	check(s, s.faults.Restart(stopped))
	s.down = ""
	s.awaitClientsAt(s.home()...)
	lapsed := endWatch()
	complain := s.Errorf
	if len(lapsed) > 0 {
		complain = s.Logf // A client drops its reads when it leaves such a node.
	}
	for _, d := range s.drivers {
		_, failed := d.since(from, "read")
		s.judgeFailedReads(d, failed, "at SIGTERM", lapsed)
		if resent, _ := d.since(from, "resent"); len(resent) > 0 {
			complain("%s: at SIGTERM, it dropped %d reads and had to send them again", d.Client, len(resent))
		}
	}
}

// noReadGivenUp allows only the refusals of a node whose peers do not answer in time, as on a starved machine. No read may be shed.
func (s *stage) noReadGivenUp(since time.Time, when string, lapsed []string) {
	for _, d := range s.drivers {
		_, failed := d.since(since, "read")
		failed = slices.DeleteFunc(failed, func(r request) bool {
			return strings.Contains(r.failure, "NOLEASE") && !strings.Contains(r.failure, "too much work waiting")
		})
		s.judgeFailedReads(d, failed, when, lapsed)
	}
}

// freeze stops the master for 3 s. No client may give up on a read.
func (s *stage) freeze() {
	from := time.Now().Add(-100 * time.Millisecond) // for those in flight
	master := s.master()
	lapsed := s.watchBystanders(master)
	check(s, s.faults.Pause(master))
	time.Sleep(3 * time.Second)
	check(s, s.faults.Resume(master))
	s.awaitClientsAt(s.home()...)
	s.noReadGivenUp(from, "in a freeze", lapsed())
}

// finish stops the clients. None may have had a write applied twice.
func (s *stage) finish() {
	for _, d := range s.drivers {
		d.stop()
	}
	for _, d := range s.drivers {
		twice := s.audit(d, time.Time{})
		reads, failedReads := d.since(time.Time{}, "read")
		writes, failedWrites := d.since(time.Time{}, "write")
		s.Logf("%s: %d reads, %s; %d writes, %d twice, %s", d.Client, len(reads), describe(failedReads), len(writes), twice, describe(failedWrites))
		if twice > 0 {
			s.Errorf("%s: %d writes applied twice", d.Client, twice)
		}
	}
}

// lightJob lets node-redis resend, since no stop, handover or short freeze may make even such a client apply a write twice.
func lightJob() job { return job{Region: "use", Rate: 220, Recent: 200, resends: true} }

// crashJob is for faults that give a node no chance to answer its writes in flight. It leaves the page's settings as they stand.
func crashJob() job {
	j := lightJob()
	j.resends = false
	return j
}

func (s *stage) startClients() {
	s.drivers = startDrivers(s.T, s.job, stockClients...)
	s.awaitClientsAt(s.home()...)
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes up to half a minute")
	}
	t.Parallel()
}

func TestStockClientsWithOneNodeInTheirRegion(t *testing.T) {
	skipIfShort(t)
	cluster, nodes := startCluster(t, 80, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	s.startClients()
	plain := []session{connect(t, "tcp", nodes[1]), connect(t, "tcp", nodes[2])}
	s.stopAndReturn("usw-1", "euw-1")
	s.freeze()
	for _, c := range plain {
		c.expect("PING", "+PONG") // A stand-in closes only its guests' connections.
	}
	s.finish()
}

// starvingFaults also stops another node, as a busy machine may, until a read has failed.
type starvingFaults struct {
	faults
	stage   *stage
	starved string
}

func (f starvingFaults) Terminate(node string) error {
	from := time.Now()
	err := errors.Join(f.faults.Terminate(node), f.Pause(f.starved))
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if _, failed := f.stage.drivers[0].since(from, "read"); len(failed) > 0 {
			break
		}
	}
	return errors.Join(err, f.Resume(f.starved))
}

func TestAStarvedNodeFailsNoTestOfStockClients(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	standIns := []string{"usw-1", "euw-1"}
	s := newStage(t, cluster, cluster.Config(), lightJob())
	s.faults = starvingFaults{cluster, s, standIns[0]}
	s.drivers = startDrivers(t, s.job, "go-redis")
	s.awaitClientsAt("use-1")
	s.stopAndReturn(standIns...)
}

func TestStockClientsWithThreeNodesTLSAndPasswords(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	j := lightJob()
	j.User = narrowUser
	j.Password = securePassword
	j.CA = cluster.authority()
	s := newStage(t, cluster, cluster.file, j)
	s.startClients()
	s.stopAndReturn(s.home()...)
	s.freeze()
	s.finish()
}

func TestStockClientsOfARegionWhoseOnlyNodeIsRemoved(t *testing.T) {
	skipIfShort(t)
	standIns := []string{"usw-1", "euw-1", "apn-1"}
	cluster, _ := startCluster(t, 80, "use", "usw", "euw", "apn")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	s.startClients()
	run(t, filepath.Join(programs, "perch"), "member", "remove", "use-1", "--config", cluster.ConfigPath())
	s.down = "use-1"
	s.awaitClientsAt(standIns...)
	s.finish()

	// No process that has seen the region's node is left, on either side.
	for _, node := range standIns {
		check(t, cluster.Kill(node))
	}
	for _, node := range standIns {
		check(t, cluster.Restart(node))
	}
	for _, n := range s.file.Nodes[1:] {
		connect(t, "tcp", n.Sentinel)
		await(t, n.Name+" names a stand-in", func() bool {
			master := s.ask(n.Sentinel, "SENTINEL", "GET-MASTER-ADDR-BY-NAME", "use")
			return slices.Contains(standIns, s.nodeAt(strings.Join(master.texts(), ":")))
		})
		await(t, n.Name+" takes writes", func() bool { return !s.ask(n.Client, "SET", "a", "1").failed() })
	}
	s.job.Ping = s.file.Nodes[1].Client
	s.drivers = startDrivers(t, s.job, stockClients...)
	s.awaitClientsAt(standIns...)
	s.finish()
}

func TestStockClientsLeaveANodeThatCannotServe(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), crashJob())
	s.startClients()
	suffer := func(begin func(string) error, end func(string) error) {
		check(t, begin("use-1"))
		s.down = "use-1"
		s.awaitClientsAt("usw-1", "euw-1")
		check(t, end("use-1"))
		s.down = ""
		s.awaitClientsAt("use-1")
	}
	suffer(cluster.Cut, func(string) error { return cluster.Heal() })
	if *hardFaults {
		suffer(cluster.Kill, cluster.Restart)
		suffer(cluster.Pause, cluster.Resume)
	}
	s.finish()
}

// A node that wakes has no lease, and takes itself off the list of replicas. On a busy machine it
// may be long before it has answered the reads that waited for it, which is what the stutter brings about.
func TestNodeRedisDropsNoReadWhenItsNodeIsSlowToWake(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	s.drivers = startDrivers(t, s.job, "node-redis")
	s.awaitClientsAt("use-1")
	from := time.Now()
	for _, frozen := range []time.Duration{2 * time.Second, 500 * time.Millisecond, 500 * time.Millisecond} {
		check(t, cluster.Pause("use-1"))
		time.Sleep(frozen)
		check(t, cluster.Resume("use-1"))
		time.Sleep(30 * time.Millisecond)
	}
	s.awaitClientsAt("use-1")
	s.noReadGivenUp(from, "in a stutter", nil)
	s.finish()
}

// Over TLS, go-redis learns that a node has closed an idle connection only by using it, and tries just four.
func TestGoRedisReadsThroughAPoolOfClosedConnections(t *testing.T) {
	skipIfShort(t)
	cluster := startSecureCluster(t)
	j := lightJob()
	j.User = secureUser
	j.Password = securePassword
	j.CA = cluster.authority()
	j.env = []string{"GOMAXPROCS=28"} // Its pool has ten connections for each.
	s := newStage(t, cluster, cluster.file, j)
	s.drivers = startDrivers(t, s.job, "go-redis")
	s.awaitClientsAt(s.home()...)
	useWholePool := func() {
		for _, node := range s.home() {
			check(t, cluster.Pause(node))
		}
		time.Sleep(time.Second)
		for _, node := range s.home() {
			check(t, cluster.Resume(node))
		}
		s.awaitClientsAt(s.home()...)
	}
	useWholePool()
	for _, node := range s.home() {
		if node != s.master() { // A new master would make it close its connections itself.
			check(t, cluster.Terminate(node))
			check(t, cluster.Restart(node))
			await(t, node+" takes writes", func() bool {
				n, err := s.file.Node(node)
				return err == nil && !s.ask(n.Client, "SET", "a", "1").failed()
			})
		}
	}
	useWholePool()
	if _, failed := s.drivers[0].since(time.Time{}, "read"); strings.Contains(describe(failed), "EOF") {
		t.Errorf("reads: %s", describe(failed))
	}
	s.finish()
}
