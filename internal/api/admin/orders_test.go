package admin

import (
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/access"
)

func TestOversizedOrdersAreRefused(t *testing.T) {
	long := strings.Repeat("x", kv.MaxKeySize+1)
	for v, o := range map[verb]order{
		verbPin:    {Prefix: []byte(long), Responders: []string{"*"}},
		verbUnpin:  {Prefix: []byte(long)},
		verbStrict: {Prefix: []byte(long)},
		verbAdd:    {Member: Member{Name: "a", Region: "r", Address: long + ":7401"}},
	} {
		if _, err := o.operation(v, fakeNode{}); err == nil || !strings.Contains(err.Error(), "at most") {
			t.Errorf("%s: got %v, want a refusal", v, err)
		}
	}
}

// An order can take a hundred times its size to parse, so a prefix's administrator may send only small ones.
func TestOnlyTheClustersAdministratorMaySendALargeOrder(t *testing.T) {
	const password = "the same for both users"
	hash, err := access.HashPassword(password)
	if err != nil {
		t.Fatal(err)
	}
	users := access.NewUsers([]access.User{
		{Name: "root", PasswordHash: hash, Admin: []string{""}},
		{Name: "tenant", PasswordHash: hash, Admin: []string{"ttt"}},
	})
	server := NewServer(fakeNode{view: View{Cluster: "c"}}, users, Page{}, slog.New(slog.DiscardHandler))
	longest := base64.StdEncoding.EncodeToString([]byte(strings.Repeat("t", kv.MaxKeySize)))
	for _, test := range []struct {
		user          string
		members, code int
	}{
		{"tenant", 0, http.StatusOK},
		{"tenant", 100_000, http.StatusBadRequest},
		{"root", 100_000, http.StatusOK},
	} {
		text := fmt.Sprintf(`{"cluster": "c", "prefix": %q, "members": [%s{}]}`, longest, strings.Repeat("{},", test.members))
		body := strings.NewReader(text)
		request := httptest.NewRequest(http.MethodPost, "/do/unpin", body)
		request.SetBasicAuth(test.user, password)
		got := httptest.NewRecorder()
		server.Handler.ServeHTTP(got, request)
		if got.Code != test.code {
			t.Errorf("%+v: got %d %s", test, got.Code, got.Body)
		}
		if read := len(text) - body.Len(); test.user == "tenant" && read > 32<<10 {
			t.Errorf("%+v: the node read %d bytes", test, read)
		}
	}
}
