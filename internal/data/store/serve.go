package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/perchdb/perch/internal/data/backup"
)

// ServeSnapshot answers one FetchSnapshot at the other end of conn. Reads and
// saves go on meanwhile. If ctx ends first and conn can be closed, it is.
//
// The answer has the form of a backup.
func (s *Store) ServeSnapshot(ctx context.Context, conn io.ReadWriter) error {
	return s.transfer(ctx, conn, func(ctx context.Context) error {
		r, err := readRequest(conn)
		if err != nil {
			return err
		}
		if r.Share.IsWhole() && s.share.IsWhole() {
			return s.send(ctx, conn, r, nil, unpaced)
		}
		return s.sendShare(ctx, conn, r)
	})
}

// WriteBackup writes the saved state to conn as a backup. It goes on from a place if it still has that backup,
// and otherwise starts a new one. Reads and saves go on meanwhile. If ctx ends first and conn can be closed, it is.
func (s *Store) WriteBackup(ctx context.Context, conn io.Writer, from backup.Place, head Head) error {
	return s.transfer(ctx, conn, func(ctx context.Context) error { return s.send(ctx, conn, request{From: from}, head, unpaced) })
}

// WriteShare is WriteBackup for just the store's own share, which only a restore can use.
func (s *Store) WriteShare(ctx context.Context, conn io.Writer, head Head) error {
	return s.transfer(ctx, conn, func(ctx context.Context) error { return s.send(ctx, conn, request{Share: s.share}, head, unpaced) })
}

// send writes a backup or, without a head, a snapshot. It checks the files at so many bytes a second.
func (s *Store) send(ctx context.Context, out io.Writer, r request, head Head, rate int64) error {
	life := s.ctx // An offer outlasts its transfer.
	if IsForSalvage(ctx) {
		life = ForSalvage(life)
	}
	o, err := s.takeOffer(life, r.From, head, r.Share)
	if err != nil {
		return err
	}
	return s.sendOffer(ctx, out, o, r, rate)
}

// sendOffer puts the offer back.
func (s *Store) sendOffer(ctx context.Context, out io.Writer, o *offer, r request, rate int64) error {
	defer s.offers.putBack(o)
	if o.image.walk == nil {
		return s.sendFiles(ctx, out, o, r.From, rate)
	}
	return o.image.walk.send(ctx, out, o.image.header, r)
}

func (s *Store) sendFiles(ctx context.Context, out io.Writer, o *offer, from backup.Place, rate int64) error {
	w, err := backup.NewWriter(out, o.image.header)
	if err != nil {
		return err
	}
	var next uint64
	if from.ID == o.image.header.ID {
		w.SkipTo(from)
		next = from.Chunks
	}
	files := o.image.filesFrom(next)

	ctx, cancel := context.WithCancel(ctx)
	var verifying sync.WaitGroup
	defer verifying.Wait()
	defer cancel()
	verdicts := make(chan error)
	verifying.Go(func() { s.verifyAhead(ctx, files, rate, verdicts) })

	for _, file := range files {
		err := cmp.Or(<-verdicts, ctx.Err())
		if err != nil {
			return s.judgeRead(ctx, err)
		}
		if err := s.sendFile(ctx, w, file, max(next, file.firstChunk)); err != nil {
			return err
		}
		s.must(o.image.dropSent(file.endChunk()))
	}
	return w.Finish()
}

// verifyAhead checks each file while the one before it is being sent.
func (s *Store) verifyAhead(ctx context.Context, files []imageFile, rate int64, verdicts chan<- error) {
	defer close(verdicts)
	for _, file := range files {
		select {
		case verdicts <- s.verifyFile(ctx, file.path, rate):
		case <-ctx.Done():
			return
		}
	}
}

// sendFile writes a file from one of its chunks on. Each is the file's name, and then a piece of it.
func (s *Store) sendFile(ctx context.Context, w *backup.Writer, f imageFile, from uint64) error {
	file, err := s.summedFS().Open(f.path)
	if err != nil {
		return s.judgeRead(ctx, err)
	}
	defer func() { _ = file.Close() }() // It was only read.
	name := appendField(nil, []byte(s.options.FS.PathBase(f.path)))
	buffer := append(name, make([]byte, min(f.size, chunkSize))...)
	for number := from; number < f.endChunk(); number++ {
		offset := int64(number-f.firstChunk) * chunkSize
		chunk := buffer[:int64(len(name))+min(f.size-offset, chunkSize)]
		if _, err := io.ReadFull(io.NewSectionReader(file, offset, chunkSize), chunk[len(name):]); err != nil {
			return s.judgeRead(ctx, err)
		}
		if err := cmp.Or(w.Add(chunk), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// judgeRead stops the node for a failure to read an image, unless the transfer or the offer has been ended.
func (s *Store) judgeRead(ctx context.Context, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errWithdrawn
	}
	if ctx.Err() == nil {
		s.must(err)
	}
	return err
}

// transfer runs one side of a transfer, and closes conn, if it can be closed, to
// interrupt it when ctx ends or the store closes.
func (s *Store) transfer(ctx context.Context, conn any, run func(context.Context) error) error {
	return s.whileOpen(ctx, func(ctx context.Context) error {
		if closer, ok := conn.(io.Closer); ok {
			defer context.AfterFunc(ctx, func() { _ = closer.Close() })()
		}
		if err := run(ctx); err != nil {
			return fmt.Errorf("transfer a snapshot: %w", cmp.Or(ctx.Err(), err))
		}
		return nil
	})
}

// whileOpen gives run a context that also ends when the store closes, which waits for it.
func (s *Store) whileOpen(ctx context.Context, run func(context.Context) error) error {
	if !s.open.TryRLock() {
		return errClosed
	}
	defer s.open.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	return run(ctx)
}
