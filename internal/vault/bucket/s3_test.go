package bucket

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A stubStore takes the place of the network, so nothing is sent anywhere. It holds one object. Like
// Google's store, it refuses a body that is signed in chunks.
type stubStore struct {
	object   []byte
	parts    map[int][]byte // of the upload under way
	requests int
	badPart  int
}

func (s *stubStore) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests++
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body) // It is in memory.
	}
	sum, query := md5.Sum(body), r.URL.Query()
	number, _ := strconv.Atoi(query.Get("partNumber"))
	w := httptest.NewRecorder()
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sum))
	switch {
	case strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING"), number > 0 && number == s.badPart,
		r.Method == http.MethodPut && r.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:]):
		w.WriteHeader(http.StatusBadRequest)
	case query.Has("uploads"):
		s.parts = map[int][]byte{}
		_, _ = w.WriteString("<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>")
	case number > 0:
		s.parts[number] = body
	case r.Method == http.MethodPut:
		s.object = body
	case r.Method == http.MethodDelete:
		s.parts = nil
		w.WriteHeader(http.StatusNoContent)
	default:
		var list struct{ Part []minio.CompletePart }
		if err := xml.Unmarshal(body, &list); err != nil {
			return nil, err
		}
		for i, part := range list.Part {
			content := s.parts[part.PartNumber]
			if !strings.Contains(part.ETag, fmt.Sprintf("%x", md5.Sum(content))) || len(content) == 0 || len(content) < minPartSize && i < len(list.Part)-1 {
				return nil, fmt.Errorf("part %d is wrong", part.PartNumber)
			}
			s.object = append(s.object, content...)
		}
		s.parts = nil
		_, _ = w.WriteString("<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
	}
	return w.Result(), nil
}

// atEachEndpoint has the library take the stub for the stores that it treats in ways of their own.
func atEachEndpoint(t *testing.T, test func(t *testing.T, open func() (Bucket, *stubStore))) {
	for _, host := range []string{"storage.googleapis.com", "s3.amazonaws.com", "other.invalid"} {
		t.Run(host, func(t *testing.T) {
			test(t, func() (Bucket, *stubStore) {
				store := &stubStore{}
				options := &minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), Secure: true, Region: "us-east-1", MaxRetries: 1, Transport: store}
				client, err := minio.NewCore(host, options)
				if err != nil {
					t.Fatal(err)
				}
				return &s3{*client, "backups", ""}, store
			})
		})
	}
}

func noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
}

func TestAnObjectOfAnySizeIsStoredWhole(t *testing.T) {
	atEachEndpoint(t, func(t *testing.T, open func() (Bucket, *stubStore)) {
		for _, size := range []int{0, 9, minPartSize - 1, minPartSize, minPartSize + 1, 2 * minPartSize, 2*minPartSize + 9} {
			b, store := open()
			content := noise(size)
			err := b.Put(t.Context(), "full", bytes.NewReader(content), int64(size))
			if err != nil || !bytes.Equal(store.object, content) || size < minPartSize && store.requests != 1 {
				t.Errorf("of %d bytes, %d requests stored %d: %v", size, store.requests, len(store.object), err)
			}
		}
	})
}

func TestAnUploadThatFailsLeavesNothing(t *testing.T) {
	atEachEndpoint(t, func(t *testing.T, open func() (Bucket, *stubStore)) {
		for _, size := range []int{9, minPartSize, minPartSize + 9} {
			b, store := open()
			cut := io.MultiReader(bytes.NewReader(noise(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
			if err := b.Put(t.Context(), "full", &failsOnce{cut, false}, 3*minPartSize); !errors.Is(err, io.ErrUnexpectedEOF) || store.object != nil || store.parts != nil {
				t.Errorf("content that was cut at %d bytes left an object of %d, and %d parts: %v", size, len(store.object), len(store.parts), err)
			}
		}
		b, store := open()
		store.badPart = 2
		if err := b.Put(t.Context(), "full", bytes.NewReader(noise(3*minPartSize)), 3*minPartSize); err == nil || store.object != nil || store.parts != nil {
			t.Errorf("a part that was refused left an object of %d bytes, and %d parts: %v", len(store.object), len(store.parts), err)
		}
	})
}

// failsOnce ends in the ordinary way once it has reported a failure.
type failsOnce struct {
	content   io.Reader
	hasFailed bool
}

func (f *failsOnce) Read(p []byte) (int, error) {
	if f.hasFailed {
		return 0, io.EOF
	}
	n, err := f.content.Read(p)
	f.hasFailed = err != nil
	return n, err
}
