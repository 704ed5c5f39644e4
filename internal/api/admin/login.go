package admin

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/proof"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// A proof is bound to its TLS connection. So a command logs in each connection as it
// opens it, with POST /login/STEP, and its requests there carry no password.

const (
	maxLoginMessage = 8 << 10
	loginTimeout    = 10 * time.Second

	wrongLogin = "the user or the password is missing or wrong (perch takes them from --user and PERCH_PASSWORD)"
)

// takeProof answers one step. A connection has one exchange, so a stranger cannot keep it busy.
func (h handlers) takeProof(w http.ResponseWriter, r *http.Request) {
	c := callerOf(r)
	message, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxLoginMessage))
	switch {
	case h.users == nil:
		keepAlive(w)
		w.WriteHeader(http.StatusNoContent)
		return
	case err != nil || c == nil || c.pass != nil:
		answer(w, http.StatusUnauthorized, wrongLogin)
		return
	}
	from := access.Caller{Address: r.RemoteAddr, TLS: r.TLS}
	reply, pass, err := c.exchange.Take(r.Context(), h.users, from, proof.Step(r.PathValue("step")), string(message))
	if err != nil {
		answer(w, http.StatusUnauthorized, wrongLogin)
		return
	}
	c.pass = pass
	keepAlive(w)
	answer(w, http.StatusOK, reply)
}

// errNoUsers comes from a node that has yet to be restarted with the first user. It asks for no login.
var errNoUsers = errors.New("the node has no users")

// A loginFailure is a node's answer to a step, which time will not mend.
type loginFailure struct{ error }

// newProvingClient returns one whose connections have all logged in.
func (c *Client) newProvingClient(prover *proof.Prover) *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, loginTimeout)
		defer cancel()
		conn, err := tcp.Dialer{Via: c.Dial, TLS: c.login.TLS}.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		keepOpen := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if err := prover.LogIn(ctx, new(conn.(*tls.Conn).ConnectionState()), exchangeOn(conn, address)); err != nil && err != errNoUsers {
			return nil, err
		}
		keepOpen()
		return conn, nil
	}
	return &http.Client{Transport: &http.Transport{IdleConnTimeout: time.Second, DialTLSContext: dial}}
}

func exchangeOn(conn net.Conn, address string) proof.Exchange {
	answers := bufio.NewReader(conn)
	return func(step proof.Step, message string) (string, error) {
		request, err := http.NewRequest(http.MethodPost, fmt.Sprintf("https://%s/login/%s", address, step), strings.NewReader(message))
		if err != nil {
			return "", err
		}
		if err := request.Write(conn); err != nil {
			return "", err
		}
		response, err := http.ReadResponse(answers, request)
		if err != nil {
			return "", err
		}
		body, err := readAnswer(response.Body)
		text := strings.TrimSpace(string(body))
		switch {
		case err != nil, response.StatusCode == http.StatusOK:
			return text, err
		case response.StatusCode == http.StatusNoContent:
			return "", errNoUsers
		case response.StatusCode == http.StatusNotFound:
			return "", loginFailure{proof.ErrNotTaken}
		}
		return "", loginFailure{errors.New(text)}
	}
}

func usersWithOldHashes(cluster *config.Cluster) string {
	var names []string
	for _, user := range cluster.Users {
		if cluster.Certs != "" && user.HasOldHash() {
			names = append(names, user.Name)
		}
	}
	return strings.Join(names, ", ")
}
