package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// minPartSize is S3's own. Each part is hashed and sent in one burst.
	minPartSize = 5 << 20

	// plannedParts leaves some of S3's 10,000 for an estimate that is too low.
	plannedParts = 9000

	// maxTries is low so that a failure is reported soon. Nodes try again by themselves.
	maxTries = 3
)

type s3 struct {
	client         minio.Core
	bucket, prefix string
}

// ErrNoKeys is for an S3 location that is spelled right.
var ErrNoKeys = errors.New("backups in S3 need AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")

// openS3 takes credentials from the environment alone, so it contacts no host but the endpoint.
// It is strict, because a mistyped endpoint would otherwise send the backups to Amazon.
func openS3(location string) (Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || u.User != nil {
		return nil, errors.New("give an S3 location as s3://BUCKET/PREFIX?region=REGION&endpoint=URL, with no credentials in it")
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("cannot read the S3 location after its question mark: %w", err)
	}
	if strings.Contains(u.RawQuery, "?") {
		return nil, errors.New("an S3 location has only one question mark: put & between region and endpoint")
	}
	for name, values := range query {
		if name != "region" && name != "endpoint" {
			return nil, fmt.Errorf("an S3 location takes region and endpoint, and not %q", name)
		}
		if len(values) > 1 || values[0] == "" {
			return nil, fmt.Errorf("the %s of an S3 location needs exactly one value", name)
		}
	}
	if strings.Contains(u.Host+u.Path+u.Fragment, "endpoint=") {
		return nil, errors.New("an S3 location needs a question mark before its endpoint")
	}
	endpoint, err := parseEndpoint(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil {
		return nil, err
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, ErrNoKeys
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(query.Get("region"), "us-east-1"),
		MaxRetries: maxTries,
	})
	if err != nil {
		return nil, err
	}
	prefix := strings.Trim(u.Path, "/")
	if prefix != "" {
		prefix += "/"
	}
	return &s3{*client, u.Host, prefix}, nil
}

func parseEndpoint(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || !slices.Contains([]string{"https://" + u.Host, "http://" + u.Host}, strings.TrimSuffix(text, "/")) {
		return nil, errors.New("the endpoint of an S3 location must be https://HOST or http://HOST, with no path")
	}
	return u, nil
}

// Put holds one part in memory at a time. An object of less than a part takes a single request.
//
// It cuts the parts itself. Given a stream, minio-go takes io.ErrUnexpectedEOF for the end of the content,
// and so stores a cut object. At Google's endpoint it also sends a stream in one request, which has no checksum.
func (s *s3) Put(ctx context.Context, name string, content io.Reader, estimate int64) error {
	parts := &parts{content: content, size: max(minPartSize, estimate/plannedParts)}
	parts.buffer.Grow(int(min(estimate, parts.size)) + bytes.MinRead)
	first, err := parts.next()
	if err != nil {
		return err
	}
	name = s.prefix + name
	if parts.hasEnded {
		options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
		_, err := s.client.Client.PutObject(ctx, s.bucket, name, bytes.NewReader(first), int64(len(first)), options)
		return err
	}
	upload, err := s.client.NewMultipartUpload(ctx, s.bucket, name, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	if err = s.putParts(ctx, name, upload, first, parts); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallTimeout)
		defer cancel()
		_ = s.client.AbortMultipartUpload(ctx, s.bucket, name, upload) // Otherwise the bucket must expire it, as after a crash.
	}
	return err
}

func (s *s3) putParts(ctx context.Context, name, upload string, part []byte, rest *parts) error {
	var stored []minio.CompletePart
	for number := 1; len(part) > 0; number++ {
		sum := md5.Sum(part) // It is the one checksum that every such store takes.
		options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
		receipt, err := s.client.PutObjectPart(ctx, s.bucket, name, upload, number, bytes.NewReader(part), int64(len(part)), options)
		if err != nil {
			return err
		}
		stored = append(stored, minio.CompletePart{PartNumber: number, ETag: receipt.ETag})
		if part, err = rest.next(); err != nil {
			return err
		}
	}
	_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, name, upload, stored, minio.PutObjectOptions{})
	return err
}

// parts cuts content into pieces of one size. Only io.EOF ends it.
type parts struct {
	content  io.Reader
	size     int64
	buffer   bytes.Buffer
	hasEnded bool
}

// next returns a part that is valid until the next call. It is empty once all have been returned.
func (p *parts) next() ([]byte, error) {
	if p.buffer.Reset(); p.hasEnded {
		return nil, nil
	}
	n, err := p.buffer.ReadFrom(io.LimitReader(p.content, p.size))
	p.hasEnded = n < p.size
	return p.buffer.Bytes(), err
}

func (s *s3) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return content, err
}

func (s *s3) List(ctx context.Context) (entries []Entry, err error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		entries = append(entries, Entry{strings.TrimPrefix(object.Key, s.prefix), object.Size, object.LastModified})
		noteProgress(ctx)
	}
	return entries, ctx.Err()
}

func (s *s3) Delete(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}); err != nil {
			return err
		}
		noteProgress(ctx)
	}
	return nil
}
