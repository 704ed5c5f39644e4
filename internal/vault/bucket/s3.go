package bucket

import (
	"bytes"
	"cmp"
	"context"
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
		return nil, errors.New("backups in S3 need AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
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

// Put holds one part in memory at a time. A small object takes a single request.
func (s *s3) Put(ctx context.Context, name string, content io.Reader, estimate int64) error {
	size := int64(-1)
	if estimate < minPartSize {
		whole, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		content, size = bytes.NewReader(whole), int64(len(whole))
	}
	options := minio.PutObjectOptions{PartSize: uint64(max(minPartSize, estimate/plannedParts)), SendContentMd5: true}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, content, size, options)
	return err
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
