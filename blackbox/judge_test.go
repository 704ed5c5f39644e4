package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// A sample is a short, right history in which every check has something to judge.
type sample struct {
	History
	ops map[string]*Op
}

func (s *sample) add(name string, k kind, from, to time.Duration, command, reply string) *Op {
	op := &Op{Kind: k, Node: "a", Args: strings.Fields(command), Call: from * ms, Return: to * ms, Reply: reply}
	if k == read {
		op.Keys, op.Values = op.Args[1:], strings.Fields(reply)
	}
	s.ops[name], s.Ops = op, append(s.Ops, op)
	return op
}

func (s *sample) fail(name string, k kind, from, to time.Duration, command, err string) *Op {
	op := s.add(name, k, from, to, command, "")
	op.Err = err
	return op
}

func (s *sample) list(name string, from, to time.Duration, command, reply string) {
	op := s.add(name, listing, from, to, command, reply)
	op.Keys = []string{hotKeys}
	if command == "DBSIZE" {
		op.Keys = []string{allKeys}
	}
}

// overlap adds two writes of new keys that are both in flight from 30 s to 30.1 s, and a read that shows the second by 30.02 s.
func (s *sample) overlap(first, second string) {
	s.add("set first", write, 30_000, 30_100, "SET "+first+" 1", "OK")
	s.add("set second", write, 30_000, 30_100, "SET "+second+" 1", "OK")
	s.add("get second", read, 30_010, 30_020, "GET "+second, "1")
	s.setLog(append(slices.Clone(sampleLog), "SET "+first+" 1", "SET "+second+" 1")...)
}

// scanRoll adds a SCAN of so many steps that lists the first key of the roll and these others.
func (s *sample) scanRoll(from, to time.Duration, steps int, others ...string) {
	op := s.add("later scan", scan, from, to, "SCAN p:roll:", "")
	op.Count = steps
	op.Keys = append(others, "p:roll:1")
}

// setLog gives both nodes a log of these commands.
func (s *sample) setLog(commands ...string) {
	var log []Entry
	for i, command := range commands {
		e := Entry{Position: i + 1, Args: strings.Fields(command)}
		if e.Args[0] == "INCRBY" {
			e.Token = "t"
		}
		log = append(log, e)
	}
	s.Logs = map[string][]Entry{"a": log, "b": slices.Clone(log)}
}

var sampleLog = []string{"SET p:x 1", "SET p:x 2", "SET p:y 3", "INCRBY p:n 1", "SET p:u 4", "SET p:v 5", "EXEC 3 SET p:x 6",
	"SET p:roll:1 here", "SET p:ttl:1 alive PX 1000", "EXPIRED p:ttl:1", "SET p:z 8",
	"SET p:w 9", "MSET p:import:1 i"}

func (s *sample) swap(i, j int) {
	log := slices.Clone(sampleLog)
	log[i], log[j] = log[j], log[i]
	s.setLog(log...)
}

func (s *sample) append(command string) { s.setLog(append(slices.Clone(sampleLog), command)...) }

func newSample() *sample {
	s := &sample{History: History{Prefix: "p:", Skew: 100 * ms, Alone: true}, ops: map[string]*Op{}}
	s.setLog(sampleLog...)
	s.add("first", write, 0, 10, "SET p:x 1", "OK")
	s.add("x", write, 20, 100, "SET p:x 2", "OK")
	s.add("y", write, 20, 100, "SET p:y 3", "OK")
	s.add("early read", read, 30, 40, "MGET p:x p:y", "2 3")
	s.add("rival read", read, 30, 40, "MGET p:x p:y", "1 nil")
	s.add("later read", read, 50, 60, "GET p:y", "3")
	s.add("last read", read, 110, 120, "GET p:x", "2")
	s.fail("unknown", write, 130, 140, "INCRBY p:n 1", "UNKNOWN").Token = "t"
	s.add("repeat", write, 150, 160, "INCRBY p:n 1", "1").Token = "t"
	s.fail("refused", write, 150, 160, "SET p:x 9", "TRYAGAIN")
	s.add("piped 1", write, 170, 180, "SET p:u 4", "OK").Pipeline = 1
	s.add("piped read", read, 170, 180, "GET p:v", "nil").Pipeline = 1
	s.add("piped 2", write, 170, 180, "SET p:v 5", "OK").Pipeline = 1
	exec := s.add("exec", write, 190, 200, "EXEC 3 SET p:x 6", "[OK]")
	exec.Keys, exec.Values = []string{"p:x"}, []string{"2"}
	s.add("roll", write, 210, 220, "SET p:roll:1 here", "OK")
	s.add("scan", scan, 230, 240, "SCAN p:roll:", "").Keys = []string{"p:roll:1"}
	s.list("count", 230, 240, "DBSIZE", "6")
	first := s.add("follow", follow, 230, 240, "XREAD", "")
	first.Count, first.Entries = batchSize, slices.Clone(s.Logs["a"][:8])
	copied := s.add("backup", backup, 230, 240, "backup", "")
	copied.From, copied.Keys, copied.Values = 8, []string{"p:x", "p:z"}, []string{"6", null}
	s.add("lifetime", write, 250, 260, "SET p:ttl:1 alive PX 1000", "OK")
	s.add("alive", read, 300, 310, "GET p:ttl:1", "alive")
	s.add("gone", read, 3000, 3010, "GET p:ttl:1", "nil")
	s.Faults = []Fault{
		{Name: "grow", Start: 4000 * ms, End: 4500 * ms, Stopped: []string{"gone"}},
		{Name: "pause-leader", Start: 5000 * ms, End: 8000 * ms, Stopped: []string{"b"}},
		{Name: "pause-member", Start: 5000 * ms, End: 8000 * ms, Stopped: []string{"b"}},
		{Name: "move-leader", Start: 5000 * ms, End: 8000 * ms},
		{Name: "cut", Start: 10000 * ms, Cut: 10000 * ms, Healed: 15000 * ms, End: 16000 * ms, Isolated: []string{"a"}},
		{Name: "noise", Start: 18500 * ms, End: 19005 * ms, Noisy: "b", Out: 18600 * ms, OutUntil: 18900 * ms,
			Waits: []Wait{{comesBack, "b", 75_000 * ms}, {stepsIn, "b", 2100 * ms}, {leaderless, "b", 1000 * ms}, {goesRound, "b", 20_000 * ms}}}}
	s.add("next door", read, 18700, 18710, "GET p:w", "9").Node = "b"
	s.add("resumed", write, 5100, 5900, "SET p:z 8", "OK")
	s.add("ahead", read, 5100, 7950, "GET p:x", "6").Pipeline = 2
	s.fail("behind", write, 5100, 7950, "SET p:x 11", "TRYAGAIN").Pipeline = 2
	dead := s.fail("dead connection", write, 5100, 5101, "SET p:x 12", broken)
	dead.Node, dead.Idle = "gone", 2000*ms
	s.fail("cut off", read, 13000, 13010, "GET p:z", "NOLEASE")
	s.fail("stranded", write, 10100, 13100, "SET p:w 9", "UNKNOWN")
	second := s.add("shown", follow, 17000, 17010, "XREAD", "")
	second.From, second.Count, second.Entries = 11, 1, slices.Clone(s.Logs["a"][11:12])
	s.add("after shown", read, 17020, 17030, "GET p:w", "9")
	loaded := s.add("import", bulk, 18000, 19000, "import", "")
	loaded.Keys, loaded.Values = []string{"p:import:1"}, []string{"i"}
	s.add("after import", read, 19010, 19020, "GET p:import:1", "i")
	s.add("local", read, 19010, 19011, "GET p:cold:1", null)
	late := s.add("late repeat", write, 110_000, 110_010, "SET p:late:1 1", "1")
	late.Token, late.Since, late.Due = "t", 130*ms, "1"
	s.Faults = append(s.Faults, Fault{Name: turnFault, Start: 5000 * ms, End: 6100 * ms, Stopped: []string{"b"}})
	s.fail("given up", write, 22_000, 22_010, "EXEC 3 SET p:x 16", "UNKNOWN").Token = "u"
	probe := s.add("probe", write, 22_020, 22_030, "DEL p:never:1", null)
	probe.Token = "u"
	probe.Settles = s.ops["given up"].Args
	s.together(4,
		s.fail("refused first", write, 20_000, 20_010, "SET p:x 13", "TRYAGAIN"),
		s.fail("refused too", write, 20_000, 20_010, "SET p:x 14", "TRYAGAIN"))
	return s
}

// together makes ops a pipeline that was sent in one write.
func (s *sample) together(pipeline int64, ops ...*Op) {
	for _, op := range ops {
		op.Pipeline = pipeline
		op.Together = true
	}
}

// nullWatch adds a watched transaction that got null although its key had not changed, and returns the write behind it.
func (s *sample) nullWatch() *Op {
	exec := s.add("null", write, 23_000, 23_010, "EXEC 3 SET p:watch:1 1", null)
	exec.Since = 22_000 * ms
	exec.Due = "[OK]"
	witness := s.fail("witness", write, 23_000, 23_010, "SET p:x 17", "TRYAGAIN")
	s.together(6, exec, witness)
	return witness
}

func (s *sample) addStrays(n int) {
	for i := range n {
		s.fail("stray", write, 24_000, 24_010, "EXEC 3 SET p:stray "+strconv.Itoa(i),
			"EXECABORT Transaction discarded because of: an earlier connection of this user from this address has left a WATCH")
	}
}

// repeatTooOld adds a repeat that states tick 1, and is turned down at a tick of the log.
func (s *sample) repeatTooOld(tick string) *Op {
	repeat := s.fail("young", write, 5100, 5200, "SET p:x 10", "UNKNOWN too old "+tick)
	repeat.Tick = "1"
	repeat.Since = 100 * ms
	return repeat
}

// race adds two writes, the second sent after the first was acknowledged, and a pipeline that reads them backwards.
func (s *sample) race(second, first string) {
	s.add("set first", write, 30_000, 30_010, "SET p:first 1", "OK")
	s.add("set second", write, 30_020, 30_030, "SET p:second 1", "OK")
	s.setLog(append(slices.Clone(sampleLog), "SET p:first 1", "SET p:second 1")...)
	s.together(5,
		s.add("get second", read, 30_000, 30_040, "GET p:second", second),
		s.add("get first", read, 30_000, 30_040, "GET p:first", first))
}

// endAfterAWrite logs the key's EXPIRED behind a write that was sent after a read had missed the key.
func (s *sample) endAfterAWrite() { s.swap(9, 10) }

func (s *sample) answer(name string, values ...string) {
	s.ops[name].Err, s.ops[name].Reply, s.ops[name].Values = "", strings.Join(values, " "), values
}

func (s *sample) move(name string, from, to time.Duration) {
	s.ops[name].Call, s.ops[name].Return = from*ms, to*ms
}

var doctorings = []struct {
	name   string
	breaks check
	doctor func(*sample)
}{
	{"a lost write", durable, func(s *sample) { s.setLog(sampleLog[:10]...) }},
	{"an acknowledgement without a majority", waits, func(s *sample) { s.answer("stranded", "OK") }},
	{"a read behind the stream", fresh, func(s *sample) { s.answer("after shown", null) }},
	{"a read behind an import", fresh, func(s *sample) { s.answer("after import", null) }},
	{"a short import", imported, func(s *sample) { s.setLog(sampleLog[:12]...) }},
	{"a forgotten token", remembered, func(s *sample) { s.answer("late repeat", "OK") }},
	{"a forgotten watch", remembered, func(s *sample) { s.ops["exec"].Due = null }},
	{"a stale backup", backedUp, func(s *sample) { s.ops["backup"].From = 7 }},
	{"a backup of another log", backedUp, func(s *sample) { s.ops["backup"].Reply = "other" }},
	{"a backup beyond its position", backedUp, func(s *sample) { s.ops["backup"].Values[1] = "8" }},
	{"a slow wait for a member", outlivesAny, func(s *sample) { s.move("resumed", 5100, 6001) }},
	{"a rough handover", smoothMove, func(s *sample) { s.ops["resumed"].Err = "UNKNOWN" }},
	{"a slow refusal with nothing ahead of it", smoothMove, func(s *sample) {
		s.fail("alone", write, 5100, 8000, "SET p:x 10", "TRYAGAIN").Pipeline = 3
	}},
	{"a slow refusal behind a quick read", smoothMove, func(s *sample) { s.move("ahead", 5100, 5200) }},
	{"a refusal behind a slow write", smoothMove, func(s *sample) {
		s.ops["resumed"].Pipeline = 4
		s.move("resumed", 5100, 7950)
		s.fail("second", write, 5100, 7950, "SET p:x 10", "TRYAGAIN").Pipeline = 4
	}},
	{"a node that only drops writes", resumesSoon, func(s *sample) {
		s.fail("dropped", write, 5100, 5110, "SET p:x 10", broken).Node = "c"
	}},
	{"a restarted node that does not resume", resumesSoon, func(s *sample) {
		s.fail("new connection", write, 5100, 5110, "SET p:x 10", "TRYAGAIN").Node = "gone"
	}},
	{"a forgotten token, and a lost reply", remembered, func(s *sample) {
		s.ops["late repeat"].Err, s.ops["late repeat"].Reply = "UNKNOWN", ""
		s.add("next", write, 111_000, 111_010, "SET p:x 10", "OK")
		s.setLog(append(slices.Clone(sampleLog), "SET p:late:1 1", "SET p:x 10")...)
		s.Logs["a"][13].Token, s.Logs["b"][13].Token = "t", "t"
	}},
	{"a far read", readsLocally, func(s *sample) { s.move("local", 19010, 19060) }},
	{"far reads until the faults are over", readsLocally, func(s *sample) {
		for range 10 {
			s.add("far", read, 17000, 17050, "GET p:cold:1", null)
			s.add("near", read, 25000, 25001, "GET p:cold:1", null)
		}
	}},
	{"a fork", oneLog, func(s *sample) { s.Logs["b"][3].Hash = "other" }},
	{"a short log", oneLog, func(s *sample) { s.Logs["b"] = s.Logs["b"][:5] }},
	{"a gap", oneLog, func(s *sample) { s.Logs["a"][10].Position++; s.Logs["b"][10].Position++ }},
	{"a log against real time", logInTime, func(s *sample) { s.swap(2, 3) }},
	{"an invented entry", noPhantom, func(s *sample) { s.append("SET p:x 77") }},
	{"a repeat with its own reply", rightReply, func(s *sample) { s.answer("repeat", "2") }},
	{"a stale read", fresh, func(s *sample) { s.answer("last read", "1") }},
	{"a read of the future", fresh, func(s *sample) { s.answer("last read", "6") }},
	{"a read of a refused write", fresh, func(s *sample) { s.answer("last read", "9") }},
	{"a read that goes back", linearizable, func(s *sample) { s.answer("later read", "nil") }},
	{"two orders of two keys", linearizable, func(s *sample) {
		s.answer("early read", "1", "3")
		s.answer("rival read", "2", "nil")
	}},
	{"a pipelined read of a later write", linearizable, func(s *sample) { s.answer("piped read", "5") }},
	{"a key back from expiry", linearizable, func(s *sample) { s.move("alive", 3100, 3110) }},
	{"a key back before its EXPIRED", linearizable, func(s *sample) {
		s.endAfterAWrite()
		s.add("back", read, 3020, 3030, "GET p:ttl:1", "alive")
	}},
	{"a key missed before its time", fresh, func(s *sample) { s.move("gone", 1100, 1110) }},
	{"a key shown behind its EXPIRED", linearizable, func(s *sample) {
		s.move("alive", 6000, 6010)
		s.move("gone", 7000, 7010)
	}},
	{"a right answer without a lease", refuses, func(s *sample) { s.answer("cut off", "8") }},
	{"a token used twice", atMostOnce, func(s *sample) { s.append("INCRBY p:n 1") }},
	{"a refused write in the log", noEffect, func(s *sample) { s.append("SET p:x 9") }},
	{"a null EXEC in the log", noEffect, func(s *sample) { s.answer("exec", "nil") }},
	{"a pipeline out of order", inOrder, func(s *sample) { s.swap(4, 5) }},
	{"a missed change", watched, func(s *sample) { s.ops["exec"].Values[0] = "1" }},
	{"an early end", notEarly, func(s *sample) { s.move("gone", 400, 410) }},
	{"an early end that nobody read", notEarly, func(s *sample) { s.move("resumed", 400, 410) }},
	{"a short scan", fullScan, func(s *sample) { s.ops["scan"].Keys = nil }},
	{"a long scan", fullScan, func(s *sample) { s.ops["scan"].Keys = []string{"p:roll:1", "p:roll:2"} }},
	{"a skipped entry", steadyStream, func(s *sample) { s.ops["follow"].Entries = s.ops["follow"].Entries[1:] }},
	{"an entry taken back", steadyStream, func(s *sample) { s.ops["follow"].Entries[2].Hash = "other" }},
	{"a stale stream", freshStream, func(s *sample) { s.ops["follow"].Entries = s.ops["follow"].Entries[:7] }},
	{"too many strays", knownError, func(s *sample) { s.addStrays(129) }},
	{"a stray that ran", noEffect, func(s *sample) {
		s.addStrays(1)
		s.append("EXEC 3 SET p:stray 0")
	}},
	{"a watched stray", knownError, func(s *sample) {
		s.addStrays(1)
		s.ops["stray"].Due = "[OK]"
	}},
	{"a failed WATCH that had not failed", knownError, func(s *sample) {
		s.ops["unknown"].Err = "EXECABORT Transaction discarded because of: the last WATCH on this connection failed"
	}},
	{"a strange error", knownError, func(s *sample) { s.ops["unknown"].Err = "ERR oops" }},
	{"a crash", operable, func(s *sample) { s.Upsets = []string{"a ended by itself"} }},
	{"a slow takeover", resumesSoon, func(s *sample) { s.move("resumed", 5100, 6001) }},
	{"a late UNKNOWN", answersSoon, func(s *sample) { s.move("unknown", 130, 4131) }},
	{"a dropped connection", staysOpen, func(s *sample) { s.ops["unknown"].Err = broken }},
	{"a noisy node that stays in", sitsOut, func(s *sample) { s.Faults[5].Out = 0 }},
	{"a refusal while sitting out", servesOut, func(s *sample) { s.ops["next door"].Err = "NOLEASE" }},
	{"a long time out", comesBack, func(s *sample) { s.Faults[5].Waits[0].Took += ms }},
	{"a region left without a lease", stepsIn, func(s *sample) { s.Faults[5].Waits[1].Took += ms }},
	{"a stranded node that names a leader", leaderless, func(s *sample) { s.Faults[5].Waits[2].Took += ms }},
	{"a voter that stays behind a link that trickles", goesRound, func(s *sample) { s.Faults[5].Waits[3].Took += ms }},
	{"the new second and then the old first", linearizable, func(s *sample) { s.race("1", null) }},
	{"an acknowledgement behind a refusal", behindRefusal, func(s *sample) { s.answer("refused too", "OK") }},
	{"an UNKNOWN that runs behind a refusal", behindRefusal, func(s *sample) {
		s.ops["refused too"].Err = "UNKNOWN"
		s.append("SET p:x 14")
	}},
	{"a write behind a refused read", behindRefusal, func(s *sample) {
		s.together(5,
			s.fail("loading", read, 21_000, 21_010, "GET p:x", "LOADING"),
			s.add("taken", write, 21_000, 21_010, "SET p:x 15", "OK"))
		s.append("SET p:x 15")
	}},
	{"an UNKNOWN that lands behind the next write of its pipeline", inOrder, func(s *sample) {
		s.ops["piped 1"].Err = "UNKNOWN"
		s.swap(4, 5)
	}},
	{"a repeat that runs after a long pause", neverLate, func(s *sample) {
		s.ops["late repeat"].Err = broken
		s.ops["late repeat"].Reply = ""
		s.append("SET p:late:1 1")
		s.Logs["a"][13].Token = "t"
		s.Logs["b"][13].Token = "t"
	}},
	{"a write logged before one that had been read", logAfterRead, func(s *sample) {
		s.add("slow", write, 30_000, 30_100, "SET p:first 1", "OK")
		s.add("sight", read, 30_010, 30_020, "GET p:first", "1")
		s.add("later", write, 30_030, 30_100, "SET p:second 1", "OK")
		s.setLog(append(slices.Clone(sampleLog), "SET p:second 1", "SET p:first 1")...)
	}},
	{"a slow takeover from a later leader", resumesAgain, func(s *sample) { s.move("resumed", 5100, 6001) }},
	{"a transaction after a refused WATCH", watched, func(s *sample) { s.ops["exec"].Unwatched = true }},
	{"a probe that invents a commit", settled, func(s *sample) { s.answer("probe", "[OK]") }},
	{"a commit after its probe", settled, func(s *sample) {
		s.append("EXEC 3 SET p:x 16")
		s.Logs["a"][13].Token = "u"
		s.Logs["b"][13].Token = "u"
	}},
	{"a watch that is lost though nothing was refused", remembered, func(s *sample) { s.nullWatch().Err = "UNKNOWN" }},
	{"a watch that is lost though the write behind it ran", remembered, func(s *sample) {
		s.nullWatch().Err = broken
		s.append("SET p:x 17")
	}},
	{"a first copy that is called too old", smoothMove, func(s *sample) {
		s.fail("young", write, 5100, 5200, "SET p:x 10", "UNKNOWN too old 31").Tick = "1"
	}},
	{"a young repeat that is called too old", smoothMove, func(s *sample) {
		s.repeatTooOld("31").FirstRan = true
	}},
	{"a repeat that is called too old within 30 ticks", smoothMove, func(s *sample) { s.repeatTooOld("30") }},
	{"a read that shows no prefix of the log", linearizable, func(s *sample) { s.answer("early read", "1", "3") }},
	{"a write that is visible before an overlapping one ahead of it in the log", linearizable, func(s *sample) {
		s.overlap("p:first", "p:second")
		s.add("get first", read, 30_030, 30_040, "GET p:first", null)
	}},
	{"a KEYS behind a GET of another key", linearizable, func(s *sample) {
		s.overlap("p:hot:1", "p:second")
		s.list("keys", 30_030, 30_040, "KEYS p:hot:*", "[]")
	}},
	{"a DBSIZE behind a GET", linearizable, func(s *sample) {
		s.overlap("p:first", "p:second")
		s.list("size", 30_030, 30_040, "DBSIZE", "10")
	}},
	{"a SCAN behind a GET of another key", linearizable, func(s *sample) {
		s.overlap("p:roll:2", "p:second")
		s.scanRoll(30_030, 30_040, 2)
	}},
	{"a step of a SCAN that shows no prefix of the log", linearizable, func(s *sample) {
		s.overlap("p:roll:2", "p:roll:3")
		s.scanRoll(30_000, 30_040, 1, "p:roll:3")
	}},
	{"a KEYS that shows no prefix of the log", rightListing, func(s *sample) {
		s.overlap("p:hot:1", "p:hot:2")
		s.list("keys", 30_000, 30_040, "KEYS p:hot:*", "[p:hot:2]")
	}},
	{"a stale DBSIZE", rightListing, func(s *sample) { s.answer("count", "5") }},
	{"a late end", expiresSoon, func(s *sample) { s.move("alive", 2300, 2310) }},
}

func TestARightHistoryPassesEveryCheck(t *testing.T) {
	for c, tally := range judge(&newSample().History).tallies {
		if tally.cases == 0 || tally.failures > 0 {
			t.Errorf("%s: %d cases, failures %v", c, tally.cases, tally.examples)
		}
	}
}

func TestEveryCheckCanFail(t *testing.T) {
	untried := newVerdict().tallies
	for _, d := range doctorings {
		s := newSample()
		d.doctor(s)
		if judge(&s.History).tallies[d.breaks].failures == 0 {
			t.Errorf("%s passes %q", d.name, d.breaks)
		}
		delete(untried, d.breaks)
	}
	for c := range untried {
		t.Errorf("nothing breaks %q", c)
	}
}

func TestALateAcknowledgementOfAShownWriteMakesNoEndEarly(t *testing.T) {
	s := newSample()
	for _, name := range []string{"piped 1", "piped 2", "exec", "roll", "lifetime"} {
		s.ops[name].Return = 9000 * ms
	}
	s.ops["follow"].Entries = s.Logs["a"][:9]
	s.move("follow", 270, 280)
	if got := judge(&s.History).tallies[notEarly]; got.failures > 0 {
		t.Error(got.examples)
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	for name, change := range map[string]func(*sample){
		"the old second and then the new first": func(s *sample) { s.race(null, "1") },
		"a write behind NOLEASE": func(s *sample) {
			s.together(5,
				s.add("head", read, 21_000, 21_010, "GET p:x", "6"),
				s.fail("shed", read, 21_000, 21_010, "GET p:x", "NOLEASE"),
				s.add("taken", write, 21_000, 21_010, "SET p:x 15", "OK"))
			s.append("SET p:x 15")
		},
		"listings that agree with a GET": func(s *sample) {
			s.overlap("p:hot:1", "p:second")
			s.list("early keys", 30_000, 30_040, "KEYS p:hot:*", "[]")
			s.list("late keys", 30_030, 30_040, "KEYS p:hot:*", "[p:hot:1]")
			s.list("size", 30_030, 30_040, "DBSIZE", "11")
		},
		"a SCAN whose later step finds a later write": func(s *sample) {
			s.overlap("p:roll:2", "p:roll:3")
			s.scanRoll(30_000, 30_040, 2, "p:roll:3")
		},
		"a key missed before its EXPIRED": (*sample).endAfterAWrite,
		"a key missed before a FLUSHALL clears it": func(s *sample) {
			s.add("brief", write, 120_000, 120_010, "SET p:ttl:2 alive PX 1000", "OK")
			s.add("missed", read, 121_000, 121_010, "GET p:ttl:2", null)
			s.add("flush", write, 122_000, 122_010, "FLUSHALL", "OK")
			s.setLog(append(slices.Clone(sampleLog), "SET p:ttl:2 alive PX 1000", "FLUSHALL")...)
		},
		"a repeat that is too old":  func(s *sample) { s.repeatTooOld("31") },
		"strays within their limit": func(s *sample) { s.addStrays(128) },
		"null in place of TRYAGAIN": func(s *sample) { s.nullWatch() },
		"the same, as the node is killed": func(s *sample) {
			s.nullWatch().Err = broken
			s.Faults = append(s.Faults, Fault{Name: "kill", Start: 23_005 * ms, End: 23_020 * ms, Stopped: []string{"a"}})
		},
		"a resend that runs": func(s *sample) {
			s.together(5,
				s.add("again 1", write, 21_000, 21_010, "SET p:x 13", "OK"),
				s.add("again 2", write, 21_000, 21_010, "SET p:x 14", "OK"))
			s.setLog(append(slices.Clone(sampleLog), "SET p:x 13", "SET p:x 14")...)
		},
	} {
		s := newSample()
		change(s)
		for c, tally := range judge(&s.History).tallies {
			if tally.failures > 0 {
				t.Errorf("%s fails %q: %v", name, c, tally.examples)
			}
		}
	}
}

func TestOneChangedByteShowsInALargeValue(t *testing.T) {
	text := inflate("7~5000")
	if len(text) != 5000 || deflate(text) != "7~5000" {
		t.Fatalf("%d bytes deflate to %.40q", len(text), deflate(text))
	}
	for _, wrong := range []string{text[:4999] + "!", text[:4999]} {
		if deflate(wrong) != wrong {
			t.Errorf("a changed value passes for %q", deflate(wrong))
		}
	}
}

func TestASavedRecordIsJudgedBySomeoneElsesTimeline(t *testing.T) {
	s, folder := newSample(), t.TempDir()
	s.Began, s.Blind, s.Faults = time.Unix(1000, 0), true, nil
	s.answer("cut off", "8")
	s.ops["dead connection"].Node = "b"
	record, faults := filepath.Join(folder, "record"), filepath.Join(folder, "faults")
	if err := errors.Join(s.save(record), os.WriteFile(faults, []byte("pause-leader 1005 1008 b\ncut 1010.0 1015.0 a\n"), 0o644)); err != nil {
		t.Fatal(err)
	}
	h, err := loadHistory(record)
	if err == nil {
		err = h.learnFaults(faults)
	}
	if err != nil {
		t.Fatal(err)
	}
	tallies := judge(h).tallies
	if tallies[refuses].failures != 1 || !slices.Equal(tallies[resumesSoon].times, []time.Duration{900 * ms}) {
		t.Errorf("refusals %+v, resumes %+v", tallies[refuses], tallies[resumesSoon])
	}
}
