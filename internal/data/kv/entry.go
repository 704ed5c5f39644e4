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
	body
	text []byte
	own  [][]byte
}

func (w *entryWriter) append(dst []byte, position uint64, entry []byte) []byte {
	w.parse(entry[entryHeaderSize:])
	effects, command, hasEffects := cutEffects(w.args)
	w.args = command
	w.findOwnFields()
	if hasEffects {
		w.own = append(w.own, []byte("effects"), effects)
	}
	fields := 6 + len(w.own)
	if len(w.token) > 0 {
		fields += 2
	}
	w.text = appendID(w.text[:0], position)
	dst = resp.AppendArray(resp.AppendBulk(resp.AppendArray(dst, 2), w.text), fields)
	w.text = resp.AppendCommand(w.text[:0], w.args...)
	dst = resp.AppendBulk(resp.AppendBulk(dst, "command"), w.text)
	w.text = hex.AppendEncode(w.text[:0], entry[8:entryHeaderSize])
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

// An Entry is one write in the stream.
type Entry struct {
	Position uint64
	Hash     string
	Args     []string
	Effects  string // of its scripts
	Token    string
	Time     int64
}

// Entries returns all of the stream that state has saved. It is for checking a
// replica from inside its process.
func Entries(state machine.State) (entries []Entry) {
	var b body
	scanRecords(state, recordEntry, 0, func(position uint64, value []byte) bool {
		b.parse(value[entryHeaderSize:])
		entry := Entry{Position: position, Hash: hex.EncodeToString(value[8:entryHeaderSize]), Token: string(b.token), Time: b.time}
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
