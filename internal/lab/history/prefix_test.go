package history

import "testing"

func checkPrefixes(log []Entry, ops ...Op) Result {
	p := &Prefixes{First: 1}
	for _, entry := range log {
		p.Count(entry)
	}
	return p.Check(ops, log)
}

// The log has "SET wide 1" before "SET near 1". Both are in flight while these reads are made, and
// every record is linearizable key by key.
func TestReadsAndListingsShowAPrefixThatNeverShrinks(t *testing.T) {
	one := bulk("1")
	none := array(nil)
	onlyWide := array([]string{bulk("wide")})
	onlyNear := array([]string{bulk("near")})
	both := array([]string{bulk("near"), bulk("wide")})
	step := func(cursor, keys string) string { return array([]string{bulk(cursor), keys}) }
	newNear := done(10, 20, "GET near", one)
	for name, c := range map[string]struct {
		reads []Op
		ok    bool
	}{
		"the earlier write alone":            {[]Op{done(10, 20, "MGET wide near", array([]string{one, absent}))}, true},
		"the later write alone":              {[]Op{done(10, 20, "MGET wide near", array([]string{absent, one}))}, false},
		"the later and then not the earlier": {[]Op{newNear, done(30, 40, "GET wide", absent)}, false},
		"the same, overlapping":              {[]Op{newNear, done(20, 40, "GET wide", absent)}, true},
		"the same, in a pipeline":            {[]Op{newNear, behind(2, done(10, 20, "GET wide", absent))}, false},
		"KEYS after GET":                     {[]Op{newNear, done(30, 40, "KEYS *", both)}, true},
		"KEYS behind GET":                    {[]Op{newNear, done(30, 40, "KEYS w*", none)}, false},
		"KEYS of no prefix":                  {[]Op{done(10, 20, "KEYS *", onlyNear)}, false},
		"GET behind KEYS":                    {[]Op{done(10, 20, "KEYS n*", onlyNear), done(30, 40, "GET wide", absent)}, false},
		"SCAN after GET":                     {[]Op{newNear, done(30, 40, "SCAN 0 MATCH *", step("0", both))}, true},
		"SCAN behind GET":                    {[]Op{newNear, done(30, 40, "SCAN 0 MATCH *", step("0", onlyWide))}, false},
		"SCAN with more steps to come":       {[]Op{newNear, done(30, 40, "SCAN 0 MATCH *", step("7", onlyNear))}, true},
		"DBSIZE after GET":                   {[]Op{newNear, done(30, 40, "DBSIZE", integer(2))}, true},
		"DBSIZE behind GET":                  {[]Op{newNear, done(30, 40, "DBSIZE", integer(1))}, false},
		"GET behind DBSIZE":                  {[]Op{done(10, 20, "DBSIZE", integer(1)), done(30, 40, "GET wide", absent)}, false},
	} {
		log := logOf("SET wide 1", "SET near 1")
		ops := append([]Op{done(0, 100, "SET wide 1", replyOK), done(0, 100, "SET near 1", replyOK)}, c.reads...)
		if result := Check(ops, Options{Log: log}); !result.OK() {
			t.Errorf("%s: not even linearizable: %v", name, result)
		}
		if result := checkPrefixes(log, ops...); result.OK() != c.ok || !c.ok && result.Kind != OutOfOrder {
			t.Errorf("%s: %v", name, result)
		}
	}
}

func TestAListingOfAWriteThatWasNotYetSentFails(t *testing.T) {
	if checkPrefixes(logOf("SET k 1"), done(0, 1, "DBSIZE", integer(1)), unknown(2, "SET k 1")).OK() {
		t.Error("it passed")
	}
}

// The two DELs cannot be told apart, so the one that ends first takes the first entry.
func TestEqualWritesShowTheFirstEntryThatTheyCanBe(t *testing.T) {
	log := logOf("SET a 1", "DEL k", "SET b 1", "DEL k")
	for read, ok := range map[string]bool{"GET a": false, "GET b": true} {
		result := checkPrefixes(log,
			done(0, 100, "SET a 1", replyOK), done(0, 100, "SET b 1", replyOK),
			done(0, 100, "DEL k", integer(0)), done(0, 10, "DEL k", integer(0)),
			done(20, 30, read, absent))
		if result.OK() != ok {
			t.Errorf("%s: %v", read, result)
		}
	}
}

func TestPartsOfARunAreHeldToEachOther(t *testing.T) {
	log := logOf("SET wide 1", "SET near 1")
	wide := []Op{done(0, 100, "SET wide 1", replyOK), done(30, 40, "GET wide", absent)}
	near := []Op{done(0, 20, "SET near 1", replyOK)}
	p := &Prefixes{First: 1}
	if !p.Check(wide, log[:1]).OK() || !p.Check(near, log[1:]).OK() {
		t.Fatal("a part failed before the other was known")
	}
	if p.Check(wide, log[:1]).OK() {
		t.Error("a read missed a write ahead of one that another part had acknowledged")
	}
}
