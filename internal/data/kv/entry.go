package kv

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// An entryWriter turns saved entries into replies, reusing its buffers.
type entryWriter struct {
	body
	text, result []byte
	own          [][]byte
}

func (w *entryWriter) append(dst []byte, e *savedEntry) []byte {
	w.parse(e.body)
	effects, command, hasEffects := cutEffects(w.args)
	w.args = command
	w.findOwnFields()
	if hasEffects {
		w.own = append(w.own, []byte("effects"), effects)
	}
	w.findResult(e)
	fields := 6 + len(w.own)
	if len(w.token) > 0 {
		fields += 2
	}
	w.text = appendID(w.text[:0], e.position)
	dst = resp.AppendArray(resp.AppendBulk(resp.AppendArray(dst, 2), w.text), fields)
	w.text = resp.AppendCommand(w.text[:0], w.args...)
	dst = resp.AppendBulk(resp.AppendBulk(dst, "command"), w.text)
	w.text = hex.AppendEncode(w.text[:0], e.hash.sum[:])
	dst = resp.AppendBulk(resp.AppendBulk(dst, "hash"), w.text)
	w.text = strconv.AppendInt(w.text[:0], w.time, 10)
	dst = resp.AppendBulk(resp.AppendBulk(dst, "time"), w.text)
	for _, arg := range w.own {
		dst = resp.AppendBulk(dst, arg)
	}
	if len(w.token) > 0 {
		dst = resp.AppendBulk(resp.AppendBulk(dst, "token"), w.token)
	}
	return dst
}

// findOwnFields lists an XADD's fields and values, but for those that would pass for the
// stream's.
func (w *entryWriter) findOwnFields() {
	w.own = w.own[:0]
	if string(w.args[0]) != "XADD" {
		return
	}
	for pair := range slices.Chunk(w.args[3:], 2) {
		if !slices.Contains([]string{"command", "hash", "time", "token"}, string(pair[0])) {
			w.own = append(w.own, pair...)
		}
	}
}

// findResult adds the field of that name. An XADD's own comes first, since its result is only its id.
func (w *entryWriter) findResult(e *savedEntry) {
	for pair := range slices.Chunk(w.own, 2) {
		if bytes.Equal(pair[0], resultField) {
			return
		}
	}
	if e.result != nil {
		w.result = e.appendResult(w.result[:0])
		w.own = append(w.own, resultField, w.result)
	}
}

// appendResult gives RESP2 to every reader, so that a consumer's code does not depend on its connection.
func (e *savedEntry) appendResult(dst []byte) []byte {
	if len(e.result) == 0 {
		return dst
	}
	return resp.V2.AppendReply(dst, e.result)
}

var resultField = []byte("result")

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
		entry := Entry{Position: e.position, Hash: hex.EncodeToString(e.hash.sum[:]), Token: string(b.token), Time: b.time, Result: string(e.appendResult(nil))}
		effects, command, _ := cutEffects(b.args)
		entry.Effects = string(effects)
		for _, arg := range command {
			entry.Args = append(entry.Args, string(arg))
		}
		entries = append(entries, entry)
		return true
	})
	return entries
}
