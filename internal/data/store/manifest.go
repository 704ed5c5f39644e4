package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
)

// A manifest is in LevelDB's log format: blocks of chunks, each headed by a
// checksum, a length and a kind. A record is one chunk, or a run of them.
const (
	manifestBlock = 32 << 10
	chunkHeader   = 7
	wholeChunk    = 1
	firstChunk    = 2
	lastChunk     = 4
	sectorSize    = 512
)

// checkManifest finds damage that Pebble would take for a torn write. Pebble would
// drop the records from there on and the tables that they name, yet replay its
// write-ahead log: keys would be missing under a current checkpoint.
func (f folder) checkManifest(database string) error {
	desc, err := pebble.Peek(f.path(database), f.fs)
	if err != nil || !desc.Exists {
		return err // Opening reports a missing database.
	}
	name := f.fs.PathJoin(database, f.fs.PathBase(desc.ManifestFilename))
	content, err := f.read(name)
	if err != nil {
		return err
	}
	for at := 0; at < len(content); {
		if left := manifestBlock - at%manifestBlock; left < chunkHeader {
			at += left
			continue
		}
		end := chunkEnd(content, at)
		if !checksOut(content, at, end) {
			if isTorn(content, at) {
				return nil
			}
			return fmt.Errorf("%s has a bad record at byte %d", name, at)
		}
		at = end
	}
	return nil
}

// isTorn says whether a crash explains the bad chunk. Each record is synced before
// the next is written, so it must be of the last, and part of it must be absent.
func isTorn(content []byte, at int) bool {
	for next := at + 1; next+chunkHeader <= len(content); next++ {
		kind := content[next+chunkHeader-1]
		isRecord := (kind == wholeChunk || kind == firstChunk) && checksOut(content, next, chunkEnd(content, next))
		if isRecord && (!isWithin(content, at, next) || endsWhole(content, next)) {
			return false
		}
	}
	if chunkEnd(content, at) > len(content) {
		return !checksOut(content, at, len(content)) // or only its length is wrong
	}
	for from := at; from < len(content); {
		to := min(from-from%sectorSize+sectorSize, len(content))
		if len(bytes.TrimLeft(content[from:to], "\x00")) == 0 {
			return true
		}
		from = to
	}
	return false
}

// isWithin reports whether an offset lies in the payload of the bad chunk. That holds
// users' keys, which may look like records. The checksum does not cover the length.
func isWithin(content []byte, at, offset int) bool {
	end := chunkEnd(content, at)
	kind := content[at+chunkHeader-1]
	hasHeader := kind >= wholeChunk && kind <= lastChunk && end-at <= manifestBlock-at%manifestBlock
	return hasHeader && offset < end && !checksOut(content, at, offset)
}

// endsWhole reports whether good chunks run from an offset to the end of the file, and no tear explains that
// end. A full disk cuts a write short between two sectors, and a loss of power may leave zeros from there on.
func endsWhole(content []byte, at int) bool {
	for at < len(content) && checksOut(content, at, chunkEnd(content, at)) {
		at = chunkEnd(content, at)
	}
	return at == len(content) && len(bytes.TrimLeft(content[at-at%sectorSize:], "\x00")) > 0
}

// chunkEnd is where a chunk claims to end, which may be beyond the content.
func chunkEnd(content []byte, at int) int {
	if at+chunkHeader > len(content) {
		return at + chunkHeader
	}
	return at + chunkHeader + int(binary.LittleEndian.Uint16(content[at+4:]))
}

func checksOut(content []byte, at, end int) bool {
	if end > len(content) || end < at+chunkHeader {
		return false
	}
	sum := crc32.Checksum(content[at+chunkHeader-1:end], crc32.MakeTable(crc32.Castagnoli))
	return (sum>>15|sum<<17)+0xa282ead8 == binary.LittleEndian.Uint32(content[at:]) // the format's mask
}
