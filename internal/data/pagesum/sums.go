// Package pagesum ties each page of a sorted file to that file, and to its place in it.
//
// Pebble's checksum covers only a block's own bytes. So a sound block in the wrong place passes, as after a
// misdirected write or a mistaken copy. Files of like keys often have the same layout, and then give old values.
//
// So 000123.sst has a companion, 000123.sums, with a checksum for each page. It is a series of sheets:
//
//	| size of the sorted file (8) | up to 253 checksums (4 each) | seal (4) |
//
// The seal covers the sheet, its number and the sorted file's name. A sheet that is missing or fails its seal
// says nothing about its pages, which keep only Pebble's checksums. So damage to a companion
// costs no data, and releases that know nothing of them can use the same folder.
package pagesum

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// PageSize is how many bytes one checksum covers. A file's last page may be shorter.
const PageSize = 4096

const (
	sumSize       = 4
	sheetHeader   = 8
	sheetSize     = 1024
	pagesPerSheet = (sheetSize - sheetHeader - sumSize) / sumSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A summer takes the bytes of a sorted file, in order.
type summer struct {
	size int64
	sums []uint32
}

func (s *summer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		used := int(s.size % PageSize)
		if used == 0 {
			s.sums = append(s.sums, 0)
		}
		taken := min(len(rest), PageSize-used)
		last := &s.sums[len(s.sums)-1]
		*last = crc32.Update(*last, castagnoli, rest[:taken])
		s.size += int64(taken)
		rest = rest[taken:]
	}
	return len(p), nil
}

func (s *summer) sheets(path string) (all []byte) {
	for sums := range slices.Chunk(s.sums, pagesPerSheet) {
		body := binary.LittleEndian.AppendUint64(nil, uint64(s.size))
		for _, sum := range sums {
			body = binary.LittleEndian.AppendUint32(body, sum)
		}
		all = sheet(body).appendSealed(all, path)
	}
	return all
}

// A sheet has passed its seal, and no longer has it. It is nil if it says nothing.
type sheet []byte

func (s sheet) seal(path string, number int64) uint32 {
	name := crc32.Update(uint32(number), castagnoli, []byte(filepath.Base(path)))
	return crc32.Update(name, castagnoli, s)
}

func (s sheet) appendSealed(earlier []byte, path string) []byte {
	seal := s.seal(path, int64(len(earlier)/sheetSize))
	return binary.LittleEndian.AppendUint32(append(earlier, s...), seal)
}

func unseal(stored []byte, path string, number int64) sheet {
	end := len(stored) - sumSize
	if end <= sheetHeader || sheet(stored[:end]).seal(path, number) != binary.LittleEndian.Uint32(stored[end:]) {
		return nil
	}
	return stored[:end]
}

// fileSize is zero if it is not known. No sorted file is empty.
func (s sheet) fileSize() int64 {
	if len(s) < sheetHeader {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(s))
}

func (s sheet) allows(page []byte, offset int64) bool {
	size := s.fileSize()
	if size == 0 {
		return true
	}
	if int64(len(page)) != min(size-offset, PageSize) {
		return false
	}
	sum := s[sheetHeader+offset/PageSize%pagesPerSheet*sumSize:]
	return crc32.Checksum(page, castagnoli) == binary.LittleEndian.Uint32(sum)
}

func damaged(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s %s", pebble.ErrCorruption, path, fmt.Sprintf(format, args...))
}
