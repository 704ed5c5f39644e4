package admin

import (
	"errors"
	"net/http"
	"sync"
	"time"
)

var errRevoked = errors.New("the user has lost its password, or the right to this request")

// A revocable is a response that another goroutine may end, even while its handler waits for a slow caller.
type revocable struct {
	http.ResponseWriter

	mu        sync.Mutex // keeps the handler from moving a deadline that revoke has set
	isRevoked bool
}

func (r *revocable) control() *http.ResponseController {
	return http.NewResponseController(r.ResponseWriter)
}

// revoke fails all reads and writes on the connection, those under way too.
func (r *revocable) revoke() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isRevoked = true
	past := time.Unix(1, 0)
	_ = r.control().SetReadDeadline(past) // These fail only if it is closed already.
	_ = r.control().SetWriteDeadline(past)
}

// These three are for http.ResponseController.

func (r *revocable) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *revocable) SetReadDeadline(t time.Time) error {
	return r.unlessRevoked(r.control().SetReadDeadline, t)
}

func (r *revocable) SetWriteDeadline(t time.Time) error {
	return r.unlessRevoked(r.control().SetWriteDeadline, t)
}

func (r *revocable) unlessRevoked(setDeadline func(time.Time) error, t time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isRevoked {
		return errRevoked
	}
	return setDeadline(t)
}
