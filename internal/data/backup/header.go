package backup

import (
	"bytes"
	"errors"
	"io"
)

// Peek reads a backup's header. The reader that it returns has the whole backup, from its start.
func Peek(in io.Reader) (Header, io.Reader, error) {
	var start bytes.Buffer
	r, err := NewReader(io.TeeReader(in, &start))
	if err != nil {
		return Header{}, nil, err
	}
	return r.Header, io.MultiReader(&start, in), nil
}

// Relabel copies a backup of the present format, with changes to its header.
func Relabel(out io.Writer, in io.Reader, change func(*Header)) error {
	r, err := NewReader(in)
	if err != nil {
		return err
	}
	header := r.Header
	change(&header)
	w, err := NewWriter(out, header)
	if err != nil {
		return err
	}
	for {
		chunk, err := r.Next()
		if errors.Is(err, io.EOF) {
			return w.Finish()
		}
		if err != nil {
			return err
		}
		if err := w.Add(chunk); err != nil {
			return err
		}
	}
}

// Pipe lets read take what write writes, and returns when both have ended. The first to fail gives the error.
func Pipe(write func(io.Writer) error, read func(io.Reader) error) error {
	in, out := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(struct{ io.Writer }{out}) // Only this function closes it.
		_ = out.CloseWithError(err)            // It never fails.
		written <- err
	}()
	err := read(in)
	_ = in.Close()
	if failure := <-written; failure != nil && (err == nil || !errors.Is(failure, io.ErrClosedPipe)) {
		return failure
	}
	return err
}
