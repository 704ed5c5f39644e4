package vault

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Receipt is stored after its object. It lets nodes, which cannot decrypt, tell that the object is damaged or lost.
//
// Earlier releases wrote none. They also dated an object by the clock of one node, so such a date proves nothing.
type Receipt struct {
	Size     int64 // zero if there is no receipt
	Checksum uint64

	// SentBy is a time by which every write in the object had been sent. It is zero if the clocks were in doubt.
	SentBy time.Time

	// Skew is that of the dates in a segment. IsSkewKnown says that it was measured throughout.
	Skew        calendar.Skew
	IsSkewKnown bool
}

// A Fault is why an object cannot be used.
type Fault string

// The faults.
const (
	Damaged Fault = "damaged"
	Lost    Fault = "lost"
	Stray   Fault = "stray" // It is of a log that a forced recovery went on without, and arrived late.
)

const receiptKind = "receipt"

// A note is a small file whose name says something of an object: its receipt, or a Fault that a node has found.
// So one listing has all that is known. Earlier releases ignore notes.
type note struct {
	subject
	kind    string
	receipt Receipt
}

// A subject identifies an object.
type subject struct {
	timeline Timeline
	last     wire.Slot
	isFull   bool
	nameHash uint64
}

func (o Object) subject() subject {
	return subject{o.Timeline, o.Last, o.IsFull, xxh3.HashString(o.Name())}
}

const (
	noteName    = "%016x-%d-note-%020d-%d-%016x"
	receiptName = "%d-%016x-%d-%d-%d-%d"
)

func digit(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (n note) name() string {
	name := fmt.Sprintf(noteName, n.timeline.Cluster, n.timeline.Number, n.last, digit(n.isFull), n.nameHash) + "." + n.kind
	if n.kind != receiptKind {
		return name
	}
	const roundUp = time.Millisecond - 1
	r := n.receipt
	return name + "." + fmt.Sprintf(receiptName, r.Size, r.Checksum, max(r.SentBy.Add(roundUp).UnixMilli(), 0),
		(r.Skew.Ahead+roundUp).Milliseconds(), (r.Skew.Behind+roundUp).Milliseconds(), digit(r.IsSkewKnown))
}

// parseNote checks nothing as it goes, since only a good name is written again as it was.
func parseNote(name string) (n note, ok bool) {
	if !strings.Contains(name, "-note-") {
		return n, false
	}
	var isFull, sentBy, ahead, behind, isKnown int64
	about, rest, _ := strings.Cut(name, ".")
	_, _ = fmt.Sscanf(about, noteName, &n.timeline.Cluster, &n.timeline.Number, &n.last, &isFull, &n.nameHash)
	n.isFull = isFull == 1
	n.kind, rest, _ = strings.Cut(rest, ".")
	r := &n.receipt
	_, _ = fmt.Sscanf(rest, receiptName, &r.Size, &r.Checksum, &sentBy, &ahead, &behind, &isKnown)
	if sentBy != 0 {
		r.SentBy = time.UnixMilli(sentBy).UTC()
	}
	r.Skew = calendar.Skew{Ahead: time.Duration(ahead) * time.Millisecond, Behind: time.Duration(behind) * time.Millisecond}
	r.IsSkewKnown = isKnown == 1
	return n, n.name() == name
}

// writeNote puts the object's name in the file, for an operator who wonders what is lost.
func (v Vault) writeNote(ctx context.Context, o Object, kind string) error {
	text := o.Name() + "\n"
	return v.Put(ctx, note{o.subject(), kind, o.Receipt}.name(), strings.NewReader(text), int64(len(text)))
}

// Condemn keeps an object out of every later Catalog, until it is replaced by a newer file or acquitted.
func (v Vault) Condemn(ctx context.Context, o Object, fault Fault) error {
	return v.writeNote(ctx, o, string(fault))
}

// Acquit deletes the note which says that an object is Damaged.
func (v Vault) Acquit(ctx context.Context, o Object) error {
	return v.Delete(ctx, []string{note{subject: o.subject(), kind: string(Damaged)}.name()})
}

// A tally counts and hashes what is written to it.
type tally struct {
	hash xxh3.Hasher
	size int64
}

func (t *tally) Write(p []byte) (int, error) {
	t.size += int64(len(p))
	return t.hash.Write(p)
}

// IsIntact reads an object that has a receipt, and compares the two. It copies the encrypted content to a writer, which may slow it down.
func (v Vault) IsIntact(ctx context.Context, o Object, pace io.Writer) (bool, error) {
	encrypted, err := v.Get(ctx, o.Name())
	if err != nil {
		return false, err
	}
	defer func() { _ = encrypted.Close() }() // It was only read.
	var t tally
	_, err = io.Copy(io.MultiWriter(&t, pace), encrypted)
	return t.hash.Sum64() == o.Receipt.Checksum, err
}
