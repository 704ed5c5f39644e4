package script

import (
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// callSteps is the flat price of a command. The host charges for its work.
const callSteps = 12

// The texts of this file are Valkey's.
const errReplyArguments = "ERR wrong number or type of arguments"

func redisMembers() members {
	nothing := func(arguments) []value { return nil }
	return members{
		"call":         redisCall,
		"pcall":        redisPcall,
		"error_reply":  errorReply,
		"status_reply": statusReply,
		"sha1hex":      sha1Hex,
		"setresp":      setResp,
		"log":          redisLog,
		"set_repl":     setRepl,
		"breakpoint":   func(arguments) value { return false },
		"debug":        nothing,

		"replicate_commands": func(arguments) value { return true },

		"LOG_DEBUG": 0.0, "LOG_VERBOSE": 1.0, "LOG_NOTICE": 2.0, "LOG_WARNING": 3.0,
		"REPL_NONE": 0.0, "REPL_AOF": 1.0, "REPL_SLAVE": 2.0, "REPL_REPLICA": 2.0, "REPL_ALL": replAll,

		"REDIS_VERSION": "7.0.0", "REDIS_VERSION_NUM": float64(0x070000), "SERVER_NAME": "perch",
	}
}

func redisCall(a arguments) value {
	reply, failed := command(a)
	if failed {
		a.throw(reply)
	}
	return reply
}

func redisPcall(a arguments) value {
	reply, _ := command(a)
	return reply
}

// command runs the command that the arguments spell. An error's reply is a table with the field err.
func command(a arguments) (reply value, failed bool) {
	a.step(callSteps)
	if len(a.values) == 0 {
		return a.single("err", "ERR Please specify at least one argument for this call"), true
	}
	if !a.spell() {
		return a.single("err", "ERR Command arguments must be strings or integers"), true
	}
	a.inHost = true
	encoded, left, err := a.host.Call(a.words, a.version, a.steps)
	a.inHost = false
	a.steps = left
	if err != nil {
		panic(halted{err})
	}
	a.step(0)
	r := replyReader{a.machine, encoded}
	return r.value(), encoded[0] == '-'
}

// spell puts the arguments into a.words, and reports whether each is a string or a number.
func (a arguments) spell() bool {
	a.spelling = a.spelling[:0]
	a.words = a.words[:0]
	for _, v := range a.values {
		start := len(a.spelling)
		switch v := v.(type) {
		case string:
			a.payForWord(len(v))
			a.spelling = append(a.spelling, v...)
		case float64:
			a.step(4)
			a.spelling = resp.AppendFloat(a.spelling, v)
		default:
			return false
		}
		a.words = append(a.words, a.spelling[start:len(a.spelling):len(a.spelling)])
	}
	return true
}

// payForWord charges memory only for a long command, since the buffer of a short one is used again.
func (a arguments) payForWord(size int) {
	if len(a.spelling)+size > keptBytes {
		a.alloc(size)
	} else {
		a.scan(size)
	}
}

// refuse throws an error as the redis library does: without a place in its text.
func (a arguments) refuse(text string) { a.throw(a.single("err", text)) }

func (a arguments) onlyString() (string, bool) {
	text, ok := a.at(0).(string)
	return text, ok && len(a.values) == 1
}

func errorReply(a arguments) value {
	text, ok := a.onlyString()
	if !ok {
		return a.single("err", errReplyArguments)
	}
	a.alloc(len(text))
	text = strings.TrimPrefix(text, "-")
	if !strings.Contains(text, " ") { // Its first word would be taken for the error's code.
		text = "ERR " + text
	}
	return a.single("err", strings.TrimRight(text, "\r\n"))
}

func statusReply(a arguments) value {
	text, ok := a.onlyString()
	if !ok {
		return a.single("err", errReplyArguments)
	}
	return a.single("ok", text)
}

func sha1Hex(a arguments) value {
	if len(a.values) != 1 {
		a.refuse("ERR wrong number of arguments")
	}
	text, _ := a.toString(a.at(0))
	a.step(16 + len(text)/8)
	name := SHA([]byte(text))
	a.alloc(len(name))
	return string(name[:])
}

func setResp(a arguments) []value {
	if len(a.values) != 1 {
		a.refuse("ERR server.setresp() requires one argument.")
	}
	switch version, _ := a.toNumber(a.at(0)); toInt(version) {
	case 2:
		a.version = resp.V2
	case 3:
		a.version = resp.V3
	default:
		a.refuse("ERR RESP version must be 2 or 3.")
	}
	return nil
}

// redisLog checks its arguments, and prints nothing. A script runs on every node, and again after a restart.
func redisLog(a arguments) []value {
	if len(a.values) < 2 {
		a.refuse("ERR server.log() requires two arguments or more.")
	}
	level, ok := a.toNumber(a.at(0))
	if !ok {
		a.refuse("ERR First argument must be a number (log level).")
	}
	if n := toInt(level); n < 0 || n > 3 {
		a.refuse("ERR Invalid log level.")
	}
	return nil
}

const replAll = 3.0

// setRepl changes nothing, since every node makes every write.
func setRepl(a arguments) []value {
	if len(a.values) != 1 {
		a.refuse("ERR server.set_repl() requires one argument.")
	}
	flags, _ := a.toNumber(a.at(0))
	if toInt(flags)&^replAll != 0 {
		a.refuse("ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
	}
	return nil
}
