// Package vault is the format of scheduled backups: encrypted full backups, and the log between them.
//
//	bucket    a folder or an S3 bucket
//	keeper    what each node runs to fill a vault
//	rebuild   makes a backup file from a vault, as of a position or a time
//	scratch   hides the data on which rebuild works
//
// Nodes have only the public key, and cannot read what they wrote. So all that they need
// in order to go on, or to prune, is in the objects' names: see Object and Receipt.
package vault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault/bucket"
)

// A Vault is a bucket of backups.
type Vault struct {
	bucket.Bucket
	Signer   Signer   // of what is written; nil in a cluster without certificates
	Verifier Verifier // of what is read; nil takes any object
}

// Open is as bucket.Open.
func Open(location string) (Vault, error) {
	b, err := bucket.Open(location)
	return Vault{Bucket: b}, err
}

// Write encrypts and stores an object of about the given size, and then its receipt. It fills in the size and the checksum.
func (v Vault) Write(ctx context.Context, o Object, content io.Reader, size int64, keys []age.Recipient) error {
	encrypted, err := age.EncryptReader(content, v.signing(o, keys)...)
	if err != nil {
		return err
	}
	var t tally
	if err := v.Put(ctx, o.Name(), io.TeeReader(encrypted, &t), size); err != nil {
		return err
	}
	o.Receipt.Size = t.size
	o.Receipt.Checksum = t.hash.Sum64()
	return v.writeNote(ctx, o, receiptKind)
}

// Read passes an object's content to use. Every byte that use gets has been verified.
func (v Vault) Read(ctx context.Context, o Object, keys []age.Identity, use func(io.Reader) error) error {
	encrypted, err := v.Get(ctx, o.Name())
	if err != nil {
		return fmt.Errorf("cannot read %s: %w", o.Name(), err)
	}
	defer func() { _ = encrypted.Close() }() // It was only read.
	content, err := age.Decrypt(encrypted, v.verifying(o, keys)...)
	if errors.Is(err, ErrNotSigned) {
		return fmt.Errorf("%s is refused, since %w; if an earlier authority signed it, append that ca.crt to the key file too; "+
			"if it is from before the cluster had TLS or signed its backups, and you trust the location, pass --unsigned", o.Name(), err)
	}
	if _, isWrong := errors.AsType[*age.NoIdentityMatchError](err); isWrong {
		return fmt.Errorf("wrong key: %s was encrypted for another, or its start is damaged", o.Name())
	}
	if err != nil {
		return damaged(o, err)
	}
	watched := &watchedReader{Reader: content}
	err = use(watched)
	if watched.err != nil && ctx.Err() == nil {
		return damaged(o, watched.err)
	}
	return err
}

func damaged(o Object, cause error) error {
	return fmt.Errorf("%s is damaged, or its download broke: %w", o.Name(), cause)
}

// A watchedReader tells a failure to read from a failure of whoever reads.
type watchedReader struct {
	io.Reader
	err error
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		w.err = err
	}
	return n, err
}

// Probe fails unless the vault takes writes.
func (v Vault) Probe(ctx context.Context) error {
	const text = "This file may be deleted.\n"
	return v.Put(ctx, "probe.txt", strings.NewReader(text), int64(len(text)))
}

// A Heartbeat says which node keeps a cluster's backups, and how far it has come.
// It is the one object that is overwritten, and is not encrypted.
type Heartbeat struct {
	Node     wire.NodeID `json:"node"`
	Yields   bool        `json:"yields"` // another node should take over, if one can
	Timeline Timeline    `json:"timeline"`
	Slot     wire.Slot   `json:"slot"` // the end of the kept log
	LogTime  time.Time   `json:"log_time"`
	FullTime time.Time   `json:"full_time"`         // of the last full backup that the kept log follows; zero if there is none
	Failure  string      `json:"failure,omitempty"` // of the last try at a full backup, at any node

	// Earlier releases leave out the rest.

	Location uint32   `json:"location,omitempty"` // drawn at random by the node that found the location empty
	Era      wire.Tag `json:"era,omitempty"`      // of the cluster, when its log had Slot

	FailedAt []wire.NodeID `json:"failed_at,omitempty"` // the nodes that have had a Failure in a row, the latest last
	Lacked   wire.Slot     `json:"lacked,omitempty"`    // the first slot of the newest gap that Node cannot fill

	// IsUnsigned says that some of the log since the last full backup is not signed, so another is wanted.
	IsUnsigned bool `json:"unsigned,omitempty"`

	// Flaw says what has been lost or damaged. Nodes warn of it until a time.
	Flaw      string    `json:"flaw,omitempty"`
	FlawUntil time.Time `json:"flaw_until,omitzero"`
}

func heartbeatName(cluster uint64) string { return fmt.Sprintf("%016x.json", cluster) }

// WriteHeartbeat replaces the last one of the same cluster.
func (v Vault) WriteHeartbeat(ctx context.Context, h Heartbeat) error {
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return v.Put(ctx, heartbeatName(h.Timeline.Cluster), bytes.NewReader(text), int64(len(text)))
}

// ReadHeartbeat returns a zero Heartbeat if it is missing or garbled. Some node will then write a new one.
func (v Vault) ReadHeartbeat(ctx context.Context, cluster uint64) (Heartbeat, error) {
	const maxSize = 4 << 10
	content, err := v.Get(ctx, heartbeatName(cluster))
	if errors.Is(err, fs.ErrNotExist) {
		return Heartbeat{}, nil
	}
	if err != nil {
		return Heartbeat{}, err
	}
	defer func() { _ = content.Close() }() // It was only read.
	text, err := io.ReadAll(io.LimitReader(content, maxSize))
	var h Heartbeat
	if json.Unmarshal(text, &h) != nil {
		h = Heartbeat{}
	}
	return h, err
}
