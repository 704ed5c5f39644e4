package admin

import (
	"bytes"
	"context"
	"fmt"
	"net/http"

	"github.com/perchdb/perch/internal/sys/access"
)

// A need is what a user must be allowed in order to be served.
type need struct {
	what string
	met  func(*access.User) bool
}

var (
	toMonitor    = need{"monitor the cluster", (*access.User).MayMonitor}
	toAdminister = toAdministerKeys(nil)

	// toGiveOrders is only the least that any order needs.
	toGiveOrders = need{"give orders", func(u *access.User) bool { return len(u.Admin) > 0 }}
)

func toAdministerKeys(prefix []byte) need {
	what := "administer the whole cluster"
	if len(prefix) > 0 {
		what = fmt.Sprintf("administer the keys that begin with %q", prefix)
	}
	return need{what, func(u *access.User) bool { return u.May(access.Administer, prefix) }}
}

func (o order) need(v verb) need {
	if v == verbPin || v == verbUnpin || v == verbStrict {
		return toAdministerKeys(o.Prefix)
	}
	return toAdminister
}

// guard serves a request only if it meets a need, and only for as long as it does.
func (h handlers) guard(n need, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		pass, user := h.logIn(r)
		switch {
		case !allow(w, r, user, n):
		case pass == nil:
			next(w, r)
		default:
			h.serveWhileAllowed(w, r, pass, n, next)
		}
	}
}

func (h handlers) serveWhileAllowed(w http.ResponseWriter, r *http.Request, pass *access.Pass, n need, next http.HandlerFunc) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	response := &revocable{ResponseWriter: w}
	stop := h.users.Watch(func() {
		if user := pass.User(); user == nil || !n.met(user) {
			response.revoke()
			cancel(errRevoked)
		}
	})
	defer stop()
	next(response, r.WithContext(ctx))
}

// inTurn makes one report at a time, so that monitoring can take only one processor. The
// answer is sent after the turn, which a caller that does not read would otherwise keep.
func (h handlers) inTurn(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		held := &heldAnswer{ResponseWriter: w}
		turn, err := h.reporting.Take(r.Context(), h.userOf(r))
		if err != nil {
			answer(w, http.StatusServiceUnavailable, err.Error())
			return
		}
		keepAlive(w)
		func() {
			defer turn.End()
			next(held, r)
		}()
		_, _ = held.body.WriteTo(w) // it fails only if the caller has gone
	}
}

type heldAnswer struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (a *heldAnswer) Write(b []byte) (int, error) { return a.body.Write(b) }

// admit returns the user of a request that is allowed, and answers any other request itself.
func (h handlers) admit(w http.ResponseWriter, r *http.Request, n need) (user *access.User, allowed bool) {
	_, user = h.logIn(r)
	return user, allow(w, r, user, n)
}

// logIn returns no pass if nobody has to log in, and no user if the password is wrong.
func (h handlers) logIn(r *http.Request) (*access.Pass, *access.User) {
	if h.users == nil {
		return nil, &access.User{Admin: []string{""}}
	}
	if c := callerOf(r); c != nil && c.pass != nil {
		return c.pass, c.pass.User()
	}
	name, password, given := r.BasicAuth()
	if !given {
		return nil, nil
	}
	return h.users.Admit(r.Context(), r.RemoteAddr, name, password)
}

// allow answers a request itself unless its user meets a need.
func allow(w http.ResponseWriter, r *http.Request, user *access.User, n need) bool {
	switch {
	case user == nil:
		w.Header().Set("WWW-Authenticate", `Basic realm="Perch", charset="UTF-8"`)
		answer(w, http.StatusUnauthorized, wrongLogin)
	case !n.met(user):
		answer(w, http.StatusForbidden, fmt.Sprintf("user %s may not %s", user.Name, n.what))
	default:
		welcome(r, user.Name)
		return true
	}
	return false
}

// userOf names, for the log, the user of a request that has been allowed.
func (h handlers) userOf(r *http.Request) string {
	if c := callerOf(r); c != nil && c.pass != nil {
		return c.pass.Name()
	}
	if name, _, _ := r.BasicAuth(); h.users != nil {
		return name
	}
	return ""
}
