//go:build !linux

package direct

import "errors"

// Open always fails here.
func Open(string) (*File, error) { return nil, errors.ErrUnsupported }

// A Batch cannot be made here.
type Batch struct{}

// NewBatch always fails here, so the methods are never called.
func NewBatch(_, _ int) (*Batch, error) { return nil, errors.ErrUnsupported }

func (*Batch) Add(*File, int64, int) int { return 0 }
func (*Batch) Start()                    {}
func (*Batch) Wait()                     {}
func (*Batch) Result(int) []byte         { return nil }
func (*Batch) Reset()                    {}
func (*Batch) Close() error              { return nil }
