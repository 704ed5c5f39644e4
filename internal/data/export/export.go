// Package export is the format of perch export: the keys with a prefix as of one position, in JSON Lines.
//
//	{"perch_export":1,"cluster":"kestrel","logid":"…","history":"…","prefix":"ent:","position":81233}
//	{"key":"ent:1","type":"string","expires_at_ms":1800000000000,"value":{"base64":"/w=="}}
//	{"key":"ent:2","type":"hash","more":true,"value":[["sword","1"],["shield","2"]]}
//	{"key":"ent:2","type":"hash","value":[["cape","1"]]}
//	{"end":true,"keys":2,"checksum":"…"}
//
// The keys are in the order of their bytes. The checksum is of what the lines mean, and not of their text.
// So a file stays good through any change of encoding, line ends or spacing. docs/export.md has the rest.
package export

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/kv"
)

// format is raised whenever an older build could misread a file.
const format = 1

// A Header is the first line.
type Header struct {
	Cluster  string
	LogID    string // as LOGID gives it; empty in an export from backups
	History  string // a hash of the stream through Position; empty below version.FenceWatches
	Prefix   string
	Position uint64 // of the stream's last entry whose effect is there
	Closed   int64  // keys with a deadline through this time were absent to reads
}

// Width returns the words in one member of a type, or zero if there is no such type.
func Width(typeName string) int {
	switch typeName {
	case "string", "list", "set":
		return 1
	case "hash", "zset":
		return 2
	}
	return 0
}

// A tally is what the last line says of the others.
type tally struct {
	keys   int64
	hash   uint64
	fields []byte // scratch
}

func (t *tally) addHeader(h Header) { t.hash = xxh3.HashStringSeed(h.Prefix, h.Position) }

func (t *tally) add(p *kv.Part) {
	t.fields = binary.AppendVarint(append(t.fields[:0], p.Type...), p.Deadline)
	t.addField(p.Key)
	for _, word := range p.Words {
		t.addField(word)
	}
	t.hash = xxh3.HashSeed(t.fields, t.hash)
	if !p.More {
		t.keys++
	}
}

func (t *tally) addField(field []byte) {
	t.fields = append(binary.AppendUvarint(t.fields, uint64(len(field))), field...)
}

func (t *tally) checksum() string { return fmt.Sprintf("%016x", t.hash) }
