package admin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/perchdb/perch/internal/sys/config"
)

func TestNoUserCanKeepAnotherFromTheStatusPage(t *testing.T) {
	server := httptest.NewServer(Page{Cluster: &config.Cluster{}}.Handler())
	t.Cleanup(server.Close)
	open := func(user string, want int) io.Reader {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/page/events", nil)
		if err != nil {
			t.Fatal(err)
		}
		request.SetBasicAuth(user, "password")
		response, err := server.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = response.Body.Close() })
		if response.StatusCode != want {
			t.Fatalf("%s got status %d, want %d", user, response.StatusCode, want)
		}
		return response.Body
	}
	oldest := open("watcher", http.StatusOK)
	for range maxViewers - 1 {
		open("watcher", http.StatusOK)
	}
	open("watcher", http.StatusServiceUnavailable)
	for range maxViewers / 2 {
		open("root", http.StatusOK)
	}
	_, _ = io.Copy(io.Discard, oldest) // it returns because that page has been ended
	open("root", http.StatusServiceUnavailable)
	open("watcher", http.StatusServiceUnavailable)
}
