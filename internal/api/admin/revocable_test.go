package admin

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/sys/access"
)

// A boundlessNode has a backup that ends only when it cannot be sent.
type boundlessNode struct {
	fakeNode
	begun, ended chan struct{}
}

func (boundlessNode) AwaitAcknowledged(context.Context) error { return nil }

func (n boundlessNode) WriteBackup(_ context.Context, conn io.ReadWriteCloser, _ backup.Place) (err error) {
	close(n.begun)
	defer close(n.ended)
	for chunk := make([]byte, 64<<10); err == nil; {
		_, err = conn.Write(chunk)
	}
	return err
}

func TestAReloadEndsTheRequestsThatItForbids(t *testing.T) {
	const password = "leaver-0123456789abcdef"
	hash, err := access.HashPassword(password)
	succeed(t, err)
	otherHash, err := access.HashPassword(password + "-new")
	succeed(t, err)
	before := access.User{Name: "leaver", PasswordHash: hash, Admin: []string{""}}
	begin := func(t *testing.T, request, headers string) (*access.Users, boundlessNode, testCaller) {
		users := access.NewUsers([]access.User{before})
		users.LogIn(t.Context(), "", "leaver", password) // The first login is slow.
		n := boundlessNode{readyNode, make(chan struct{}), make(chan struct{})}
		c := startPort(t, n, users).dial()
		login := base64.StdEncoding.EncodeToString([]byte("leaver:" + password))
		_, err := fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\n%s\r\n", request, login, headers)
		succeed(t, err)
		return users, n, c
	}
	removed := access.User{Name: "other", PasswordHash: hash, Admin: []string{""}}

	for name, after := range map[string]access.User{
		"a backup of a removed user":        removed,
		"a backup by an old password":       {Name: "leaver", PasswordHash: otherHash, Admin: []string{""}},
		"a backup of keys that it has lost": {Name: "leaver", PasswordHash: hash, Admin: []string{"shop:"}},
	} {
		t.Run(name, func(t *testing.T) {
			users, n, _ := begin(t, "GET /backup", "") // The caller reads nothing.
			<-n.begun
			users.Replace([]access.User{after})
			select {
			case <-n.ended:
			case <-time.After(stallTimeout / 3):
				t.Error("it goes on")
			}
		})
	}
	t.Run("a backup that is still allowed", func(t *testing.T) {
		users, n, c := begin(t, "GET /backup", "")
		<-n.begun
		users.Replace([]access.User{before, removed})
		_, err := io.CopyN(io.Discard, c.in, 32<<20)
		succeed(t, err)
	})
	for request, headers := range map[string]string{
		"PUT /restore":     "Content-Length: 1000\r\nExpect: 100-continue\r\n",
		"GET /page/events": "",
	} {
		t.Run(request, func(t *testing.T) {
			users, _, c := begin(t, request, headers)
			response, err := http.ReadResponse(c.in, nil)
			if err != nil || response.StatusCode > http.StatusOK {
				t.Fatalf("got %v and %v", response, err)
			}
			users.Replace([]access.User{removed})
			if _, err := io.Copy(io.Discard, c.in); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("it goes on")
			}
		})
	}
}
