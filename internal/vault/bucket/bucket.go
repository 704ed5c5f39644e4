// Package bucket stores named objects in a folder or in an S3 bucket.
package bucket

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"time"
)

// A Bucket is a flat set of objects. Any goroutine may use it.
type Bucket interface {
	// Put stores an object whole, or not at all. Its size may be up to a tenth more than the estimate.
	Put(ctx context.Context, name string, content io.Reader, estimate int64) error

	// Get's error wraps fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) (io.ReadCloser, error)

	List(ctx context.Context) ([]Entry, error)

	// Delete removes objects in order. It is no error if one is gone already.
	Delete(ctx context.Context, names []string) error
}

// An Entry is an object in a listing.
type Entry struct {
	Name     string
	Size     int64
	Modified time.Time // by the location's own clock
}

// Open returns the bucket at an absolute path, or at s3://BUCKET/PREFIX?region=REGION&endpoint=URL.
// It touches neither the disk nor the network.
func Open(location string) (Bucket, error) {
	switch {
	case strings.HasPrefix(location, "s3://"):
		b, err := openS3(location)
		return Bounded(b), err
	case filepath.IsAbs(location):
		return Bounded(folder(location)), nil
	}
	return nil, errors.New("the location of backups must be a folder's absolute path, or s3://BUCKET/PREFIX")
}
