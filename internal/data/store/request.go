package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A request asks for a snapshot. That of a whole node is just its backup.Place, as every release sends it.
// Any other is a Place with the ID asksForShare, whose Offset is the size of the JSON that follows.
type request struct {
	Node  string       `json:"node"`
	Share share.Share  `json:"share"`
	From  backup.Place `json:"from"`

	// Starts has the key at which each lane of a walk goes on, or nil for a lane that has not begun.
	Starts [][]byte `json:"starts,omitempty"`
}

const (
	asksForShare   = 2 // No image has an even ID.
	maxRequestSize = 4 << 20
)

func (r request) write(out io.Writer) error {
	if r.Share.IsWhole() {
		return binary.Write(out, binary.BigEndian, r.From)
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var all bytes.Buffer
	_ = binary.Write(&all, binary.BigEndian, backup.Place{ID: asksForShare, Offset: int64(len(text))}) // A buffer takes anything.
	_, err = out.Write(append(all.Bytes(), text...))
	return err
}

func readRequest(in io.Reader) (r request, err error) {
	if err := binary.Read(in, binary.BigEndian, &r.From); err != nil || r.From.ID != asksForShare {
		return r, err
	}
	return r, json.NewDecoder(io.LimitReader(in, min(r.From.Offset, maxRequestSize))).Decode(&r)
}

// sendShare answers a request if either node has a share: by files if both have the same, and otherwise by a walk.
func (s *Store) sendShare(ctx context.Context, out io.Writer, r request) error {
	o, err := s.takeOffer(s.ctx, r.From, nil, r.Share)
	if err != nil {
		return s.decline(out, err)
	}
	return s.sendOffer(ctx, out, o, r, unpaced)
}

var errNotSpread = errors.New("the cluster does not use shares yet: run perch shares enable")

// checkSupplies returns an error unless the saved state can tell which keys a share has.
func (s *Store) checkSupplies(d *stateDB, wanted share.Share) error {
	if !wanted.IsWhole() && s.seedIn(d.db) == 0 {
		return errNotSpread
	}
	return nil
}

// A declinedError is a source's reason for sending no share.
type declinedError struct{ source, reason string }

func (e declinedError) Error() string { return e.source + " says: " + e.reason }

func (s *Store) decline(out io.Writer, reason error) error {
	_, err := backup.NewWriter(out, backup.Header{Node: s.options.Node, Refusal: reason.Error()})
	return errors.Join(reason, err)
}

// Declined says why the last source sent no share, or is empty. Any goroutine may call it.
func (s *Store) Declined() string {
	if declined := s.staging.declined.Load(); declined != nil {
		return declined.Error()
	}
	return ""
}

// checkOffered refuses a snapshot or a backup that has other keys than this node stores.
func (s *Store) checkOffered(h backup.Header) error {
	if h.Refusal != "" {
		declined := declinedError{h.Node, h.Refusal}
		s.staging.declined.Store(&declined)
		return declined
	}
	s.staging.declined.Store(nil)
	if h.Share != s.share {
		return errOtherShare(h.Share, s.share)
	}
	return nil
}
