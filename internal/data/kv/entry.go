package kv

import (
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// An entryWriter turns saved entries into replies, reusing its buffers.
type entryWriter struct {
	userName func(machine.User) string

	body
	effects []byte // nil unless it ran a script or an SPOP

	text   []byte
	fields []byte // names and values, as they are sent
	count  int    // of those
}

// read starts on an entry.
func (w *entryWriter) read(e *savedEntry) {
	w.parse(e.body)
	w.effects, w.args, _ = cutEffects(w.args)
}

// A field is one that Perch vouches for. To name one here keeps it from clients: see addOwnFields.
type field uint8

const (
	fieldCommand field = iota
	fieldHash
	fieldTime
	fieldEffects
	fieldResult
	fieldUser
	fieldToken
)

var fieldNames = [...]string{
	fieldCommand: "command", fieldHash: "hash", fieldTime: "time", fieldEffects: "effects", fieldResult: "result", fieldUser: "user", fieldToken: "token",
}

// append gives all of an entry.
func (w *entryWriter) append(dst []byte, e *savedEntry) []byte {
	w.read(e)
	w.addWords(fieldCommand, w.args)
	w.text = hex.AppendEncode(w.text[:0], e.hash.sum[:])
	w.add(fieldHash, w.text)
	w.addTime()
	hasOwnResult := w.addOwnFields()
	w.addEffects()
	if !hasOwnResult {
		w.addResult(e)
	}
	w.addUser(e)
	if len(w.token) > 0 {
		w.add(fieldToken, w.token)
	}
	return w.finish(dst, e.position)
}

func (w *entryWriter) add(f field, value []byte) { w.addPair(fieldNames[f], value) }

func (w *entryWriter) addPair(name string, value []byte) {
	w.fields = resp.AppendBulk(resp.AppendBulk(w.fields, name), value)
	w.count += 2
}

func (w *entryWriter) addWords(f field, words [][]byte) {
	w.text = resp.AppendCommand(w.text[:0], words...)
	w.add(f, w.text)
}

func (w *entryWriter) addTime() {
	w.text = strconv.AppendInt(w.text[:0], w.time, 10)
	w.add(fieldTime, w.text)
}

func (w *entryWriter) addEffects() {
	if w.effects != nil {
		w.add(fieldEffects, w.effects)
	}
}

func (w *entryWriter) addResult(e *savedEntry) {
	if e.result != nil {
		w.text = e.appendResult(w.text[:0], w.args)
		w.add(fieldResult, w.text)
	}
}

func (w *entryWriter) addUser(e *savedEntry) {
	if e.user != 0 && w.userName != nil {
		w.text = append(w.text[:0], w.userName(e.user)...)
		w.add(fieldUser, w.text)
	}
}

// addOwnFields adds an XADD's fields, but for those that would pass for Perch's. It may have
// a result of its own, since Perch's would only repeat the entry's id.
func (w *entryWriter) addOwnFields() (hasResult bool) {
	if string(w.args[0]) != "XADD" {
		return false
	}
	for pair := range slices.Chunk(w.args[3:], 2) {
		name := string(pair[0])
		isResult := name == fieldNames[fieldResult]
		if isResult || !slices.Contains(fieldNames[:], name) {
			w.addPair(name, pair[1])
		}
		hasResult = hasResult || isResult
	}
	return hasResult
}

func (w *entryWriter) finish(dst []byte, position uint64) []byte {
	w.text = appendID(w.text[:0], position)
	dst = resp.AppendArray(resp.AppendBulk(resp.AppendArray(dst, 2), w.text), w.count)
	dst = append(dst, w.fields...)
	w.fields = w.fields[:0]
	w.count = 0
	return dst
}

// appendResult gives RESP2 to every reader, so that a consumer's code does not depend on its connection.
func (e *savedEntry) appendResult(dst []byte, args [][]byte) []byte {
	if len(e.result) == 0 {
		return dst
	}
	return AppendRESP2(dst, args, e.result)
}

// An Entry is one write in the stream.
type Entry struct {
	Position uint64
	Hash     string
	Args     []string
	Effects  string // of its scripts
	Token    string
	Time     int64
	Result   string // as its field has it
}

// Entries returns all of the stream that state has saved. It is for checking a
// replica from inside its process.
func Entries(state machine.State) (entries []Entry) {
	var b body
	scanEntries(state, loadOldest(state), func(e *savedEntry) bool {
		b.parse(e.body)
		entry := Entry{Position: e.position, Hash: hex.EncodeToString(e.hash.sum[:]), Token: string(b.token), Time: b.time}
		effects, command, _ := cutEffects(b.args)
		entry.Effects = string(effects)
		entry.Result = string(e.appendResult(nil, command))
		for _, arg := range command {
			entry.Args = append(entry.Args, string(arg))
		}
		entries = append(entries, entry)
		return true
	})
	return entries
}
