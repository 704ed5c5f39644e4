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
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	minPartSize = 16 << 20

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
func openS3(location string) (Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || u.User != nil {
		return nil, errors.New("give an S3 location as s3://BUCKET/PREFIX?region=REGION&endpoint=URL, with no credentials in it")
	}
	query := u.Query()
	for name := range query {
		if name != "region" && name != "endpoint" {
			return nil, fmt.Errorf("an S3 location takes region and endpoint, and not %q", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || (endpoint.Scheme != "https" && endpoint.Scheme != "http") {
		return nil, errors.New("the endpoint of an S3 location must begin with https:// or http://")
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

func (s *s3) List(ctx context.Context) (names []string, err error) {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, s.prefix))
	}
	return names, ctx.Err()
}

func (s *s3) Delete(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}); err != nil {
			return err
		}
	}
	return nil
}
