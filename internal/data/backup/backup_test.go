package backup

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func sample(t *testing.T) []byte {
	var file bytes.Buffer
	w, err := NewWriter(&file, Header{Cluster: "kestrel", Position: 7})
	if err != nil || w.Add([]byte(strings.Repeat("ban:42", 50))) != nil || w.Add([]byte("ent:7")) != nil || w.Finish() != nil {
		t.Fatal("cannot write", err)
	}
	return file.Bytes()
}

func check(file []byte) (r *Reader, size int, err error) {
	if r, err = NewReader(bytes.NewReader(file)); err == nil {
		err = r.Check(func(n int) { size += n })
	}
	return r, size, err
}

func TestWholeBackupIsRead(t *testing.T) {
	file := sample(t)
	r, size, err := check(file)
	if err != nil || size != 305 || r.Header.Position != 7 || r.Checksum() != fmt.Sprintf("%x", sha256.Sum256(file)) {
		t.Fatal(r, size, err)
	}
}

func TestAnyDamageIsRefused(t *testing.T) {
	file := sample(t)
	refuse := func(what string, at int, file []byte) {
		if _, _, err := check(file); err == nil {
			t.Errorf("accepted a file %s at byte %d", what, at)
		}
	}
	for i := range file {
		refuse("cut short", i, file[:i])
		refuse("with a gap", i, slices.Delete(slices.Clone(file), i, i+1))
		for bit := range 8 {
			file[i] ^= 1 << bit
			refuse("with a flipped bit", i, file)
			file[i] ^= 1 << bit
		}
	}
	refuse("with more", len(file), append(file, 0))
}

func TestNewerFormatIsRefused(t *testing.T) {
	file := fmt.Appendf(nil, "%s{\"format\": %d}\n", magic, Format+1)
	if _, _, err := check(file); err == nil || !strings.Contains(err.Error(), "run a newer perch") {
		t.Fatal(err)
	}
}

// One record of the stream is never split, and a script of release 0.11 could make one of this size.
func TestAChunkOfAHundredMebibytesIsRead(t *testing.T) {
	var file bytes.Buffer
	w, err := NewWriter(&file, Header{})
	if err != nil || w.Add(make([]byte, 100<<20)) != nil || w.Finish() != nil {
		t.Fatal("cannot write", err)
	}
	if _, size, err := check(file.Bytes()); err != nil || size != 100<<20 {
		t.Fatal(size, err)
	}
}
