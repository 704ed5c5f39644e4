// Package direct reads many small parts of files at once, past the system's cache.
//
// A read through that cache takes a page for the data, and must first free one once memory is full.
// It also tells the disk of each read by itself, and keeps a thread asleep until the data has come.
// If the data is unlikely to be read again, all that is wasted. A Batch needs one system call to start
// all its reads, and its goroutine then waits as it would for a socket.
//
// It uses Linux's io_submit, since containers often forbid io_uring. Elsewhere, Open always fails.
package direct

import "golang.org/x/sys/unix"

// A File is open for Batches.
type File struct {
	descriptor int
	alignment  int64 // of a read's start and end
}

// Close may come before the file's reads have ended, but not before they have been started. The file may be nil.
func (f *File) Close() error {
	if f == nil {
		return nil
	}
	return unix.Close(f.descriptor)
}
