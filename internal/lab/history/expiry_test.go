package history

import (
	"strings"
	"testing"
)

// In this log a and b end at 1100, and c at 1200. The clients' clock counts in the same milliseconds.
func expiringLog(lines ...string) (ops []Op, log []Entry) {
	for i, line := range append([]string{"SET a 1 PX 100", "SET b 1 PX 100", "SET c 1 PX 200"}, lines...) {
		e := Entry{Position: uint64(i + 1), Args: strings.Fields(line), Time: 1000}
		if i < 3 {
			ops = append(ops, done(int64(2*i), int64(2*i+1), line, replyOK))
		} else {
			e.Time = 1300
		}
		log = append(log, e)
	}
	return ops, log
}

func TestAKeyMayBeAbsentBeforeItsExpiredEntry(t *testing.T) {
	one := bulk("1")
	later := done(1250, 1260, "SET other 1", replyOK)
	for name, c := range map[string]struct {
		log  []string
		ops  []Op
		want Verdict
	}{
		"from its deadline on":    {[]string{"SET other 1", "EXPIRED a b c"}, []Op{done(1100, 1101, "GET a", absent), later}, Linearizable},
		"before a later key":      {[]string{"EXPIRED a b c"}, []Op{done(1100, 1101, "MGET a b c", "*3\r\n"+absent+absent+one)}, Linearizable},
		"with no entry yet":       {nil, []Op{done(1100, 1101, "GET a", absent)}, Linearizable},
		"not before its deadline": {[]string{"EXPIRED a b c"}, []Op{done(1090, 1099, "GET a", absent)}, Violation},
		"not for a while":         {[]string{"EXPIRED a b c"}, []Op{done(1100, 1101, "GET a", absent), done(1102, 1103, "GET a", one)}, Violation},
		"not without its twin":    {[]string{"EXPIRED a", "EXPIRED b"}, []Op{done(1100, 1101, "MGET a b", "*2\r\n"+one+absent)}, Violation},
		"not out of turn":         {[]string{"EXPIRED a b c"}, []Op{done(1200, 1201, "MGET a c", "*2\r\n"+one+absent)}, Violation},
		"not if it is kept": {
			[]string{"GETEX a PERSIST"}, []Op{done(1100, 1101, "GET a", absent), done(1000, 1300, "GETEX a PERSIST", one)}, Violation,
		},
	} {
		ops, log := expiringLog(c.log...)
		ops = append(ops, c.ops...)
		result := Check(ops, Options{Log: log, EarliestEnd: func(deadline int64) int64 { return deadline }})
		if result.OK() {
			result = (&Prefixes{First: 1}).Check(ops, log)
		}
		if result.Verdict != c.want {
			t.Errorf("%s: %v", name, result)
		}
	}
}
