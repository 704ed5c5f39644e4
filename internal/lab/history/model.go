package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The model keeps each value as the reply that GET would give, so that an
// absent key is a value like any other.
const (
	absent  = "$-1\r\n"
	replyOK = "+OK\r\n"
	// replyErr stands for any error reply: their wording is not promised.
	replyErr = "-ERR"
)

func bulk(s string) string   { return "$" + strconv.Itoa(len(s)) + "\r\n" + s + "\r\n" }
func integer(n int64) string { return ":" + strconv.FormatInt(n, 10) + "\r\n" }

func array(elements []string) string {
	return "*" + strconv.Itoa(len(elements)) + "\r\n" + strings.Join(elements, "")
}

// unbulk returns a bulk string's text, which is empty if it is absent.
func unbulk(s string) string {
	_, text, _ := strings.Cut(s, "\r\n")
	return strings.TrimSuffix(text, "\r\n")
}

// cutBulk splits the first bulk string, still encoded, off s.
func cutBulk(s string) (first, rest string, ok bool) {
	head, _, found := strings.Cut(s, "\r\n")
	size, err := strconv.Atoi(strings.TrimPrefix(head, "$"))
	if !found || err != nil || size > len(s) {
		return "", "", false
	}
	end := len(head) + 2
	if size >= 0 {
		end += size + 2
	}
	if end > len(s) {
		return "", "", false
	}
	return s[:end], s[end:], true
}

// CutReply splits the first reply, which may be an array, off s. Both parts are
// empty if s does not begin with a whole one.
func CutReply(s string) (first, rest string) {
	head, rest, ok := strings.Cut(s, "\r\n")
	if strings.HasPrefix(head, "$") {
		_, rest, ok = cutBulk(s)
	} else if count, isArray := strings.CutPrefix(head, "*"); isArray {
		for n, _ := strconv.Atoi(count); n > 0 && ok; n-- {
			first, rest = CutReply(rest)
			ok = first != ""
		}
	}
	if !ok {
		return "", ""
	}
	return s[:len(s)-len(rest)], rest
}

type verb uint8

const (
	verbGet verb = iota
	verbMGet
	verbExists
	verbLook // any other read: see composite
	verbSet  // and MSET, FLUSHALL and XADD
	verbDel  // and DELIFEQ and EXPIRED
	verbIncr
	verbChange // any other write
)

// condition is what a SET or a DEL demands of the value that it finds.
type condition uint8

const (
	always condition = iota
	ifEqual
	ifPresent
)

// command is a Redis command as the model understands it.
type command struct {
	verb verb
	keys []string // a write names no key twice
	// values holds what verbSet or verbDel leaves at each key.
	values     []string
	condition  condition
	expected   string // for ifEqual; NX expects absent
	returnsOld bool   // SET's GET option
	delta      int64
	lifetime   int64      // SET's PX option
	evaluate   evaluator  // for verbLook and verbChange
	steps      []*command // for a transaction
}

func (c *command) writes() bool { return c.verb >= verbSet }

func (c *command) accepts(old string) bool {
	return c.condition == always ||
		c.condition == ifEqual && old == c.expected ||
		c.condition == ifPresent && old != absent
}

// apply runs the command on the values of its keys. It returns the reply and
// the keys' new values, or nil if it writes nothing.
func (c *command) apply(old []string) (reply string, updated []string) {
	switch c.verb {
	case verbGet:
		return old[0], nil
	case verbMGet:
		return array(old), nil
	case verbLook, verbChange:
		return c.applyComposite(old)
	case verbExists:
		return countPresent(old), nil
	case verbSet:
		reply = absent
		if c.accepts(old[0]) {
			reply, updated = replyOK, c.values
		}
		if c.returnsOld {
			reply = old[0]
		}
		return reply, updated
	case verbDel:
		if !c.accepts(old[0]) {
			return integer(0), nil
		}
		return countPresent(old), c.values
	}
	return increment(old[0], c.delta)
}

func countPresent(values []string) string {
	var n int64
	for _, v := range values {
		if v != absent {
			n++
		}
	}
	return integer(n)
}

func increment(old string, delta int64) (reply string, updated []string) {
	var n int64
	if old != absent {
		var ok bool
		if n, ok = parseInteger(unbulk(old)); !ok {
			return replyErr, nil
		}
	}
	if delta > 0 && n > math.MaxInt64-delta || delta < 0 && n < math.MinInt64-delta {
		return replyErr, nil
	}
	return integer(n + delta), []string{number(n + delta)}
}

func number(n int64) string { return bulk(strconv.FormatInt(n, 10)) }

// parseInteger is as strict as Redis: "+1" and "01" are not numbers.
func parseInteger(s string) (int64, bool) {
	n, err := strconv.ParseInt(s, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == s
}

// splitOnce takes the ONCE prefix, if any, off a command.
func splitOnce(args []string) (token string, rest []string) {
	if len(args) > 2 && strings.EqualFold(args[0], "ONCE") {
		return args[1], args[2:]
	}
	return "", args
}

func parse(args []string) (*command, error) {
	c, err := parseStep(args)
	if err != nil {
		return nil, err
	}
	return alone(strings.ToUpper(args[0]), c), nil
}

func parseStep(args []string) (*command, error) {
	if len(args) >= 2 {
		if c := parseOperands(strings.ToUpper(args[0]), args[1:]); c != nil {
			return c, nil
		}
	}
	return nil, fmt.Errorf("the model does not know the command %q", args)
}

func parseOperands(name string, operands []string) *command {
	if c := parseForm(name, operands); c != nil {
		return c
	}
	key, n := operands[:1], len(operands)
	switch {
	case name == "GET" && n == 1:
		return &command{verb: verbGet, keys: key}
	case name == "MGET":
		return &command{verb: verbMGet, keys: operands}
	case name == "EXISTS":
		return &command{verb: verbExists, keys: operands}
	case name == "SET" && n >= 2:
		return parseSet(operands)
	case name == "MSET" && n%2 == 0:
		c := &command{verb: verbSet}
		for pair := range slices.Chunk(operands, 2) {
			c.put(pair[0], bulk(pair[1]))
		}
		return c
	case name == "XADD":
		return &command{verb: verbSet, keys: key, values: []string{bulk(strings.Join(operands, " "))}}
	case name == "FLUSHALL": // with its keys: see complete
		return &command{verb: verbSet, keys: operands, values: slices.Repeat([]string{absent}, n)}
	case name == "DEL", name == "EXPIRED":
		c := &command{verb: verbDel}
		for _, k := range operands {
			c.put(k, absent)
		}
		return c
	case name == "DELIFEQ" && n == 2:
		return &command{verb: verbDel, keys: key, values: []string{absent}, condition: ifEqual, expected: bulk(operands[1])}
	case name == "INCR" && n == 1:
		return &command{verb: verbIncr, keys: key, delta: 1}
	case name == "INCRBY" && n == 2:
		if delta, ok := parseInteger(operands[1]); ok {
			return &command{verb: verbIncr, keys: key, delta: delta}
		}
	}
	return parseComposite(name, operands)
}

func (c *command) put(key, value string) {
	if i := slices.Index(c.keys, key); i >= 0 {
		c.values[i] = value
		return
	}
	c.keys, c.values = append(c.keys, key), append(c.values, value)
}

func parseSet(operands []string) *command {
	c := &command{verb: verbSet, keys: operands[:1], values: []string{bulk(operands[1])}}
	for i := 2; i < len(operands); i++ {
		switch option := strings.ToUpper(operands[i]); {
		case option == "GET":
			c.returnsOld = true
		case option == "PX" && i+1 < len(operands):
			i++
			if c.lifetime, _ = parseInteger(operands[i]); c.lifetime <= 0 {
				return nil
			}
		case c.condition != always:
			return nil
		case option == "NX":
			c.condition, c.expected = ifEqual, absent
		case option == "XX":
			c.condition = ifPresent
		case option == "IFEQ" && i+1 < len(operands):
			i++
			c.condition, c.expected = ifEqual, bulk(operands[i])
		default:
			return nil
		}
	}
	return c
}

// Store is the model as one copy of the data. It serves to replay a log, and to
// stand in for a correct server in tests.
type Store map[string]string

// Do runs a command that has no ONCE prefix and returns its raw reply.
func (s Store) Do(args []string) (string, error) {
	c, err := parse(args)
	if err != nil {
		return "", err
	}
	reply := s.run(c)
	if reply == replyErr {
		reply += " value is not an integer or out of range\r\n"
	}
	return reply, nil
}

func (s Store) values(keys []string) []string {
	values := make([]string, len(keys))
	for i, key := range keys {
		values[i] = cmp.Or(s[key], absent)
	}
	return values
}

func (s Store) run(c *command) string {
	reply, updated := c.apply(s.values(c.keys))
	for i, value := range updated {
		s[c.keys[i]] = value
	}
	return reply
}

// canonical maps replies that mean the same to one string.
func canonical(reply string) string {
	if strings.HasPrefix(reply, "-") {
		return replyErr
	}
	return reply
}
