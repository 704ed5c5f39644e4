package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/tcp"
)

const (
	// surveyTimeout allows two of the longest round trips, and little else.
	surveyTimeout = time.Second

	// securedSurveyTimeout adds a handshake, and a first look at the password.
	securedSurveyTimeout = 2 * surveyTimeout

	// provedSurveyTimeout adds the two or three round trips of a proof.
	provedSurveyTimeout = 3 * surveyTimeout

	longestAnswer = 30 * time.Second
	pollInterval  = 50 * time.Millisecond
	maxAnswerSize = 16 << 20
)

// Client operates the cluster that a file describes, through its admin ports.
type Client struct {
	// AllowRegionMajority lets a change of members leave most voters in one of several regions. No other gain was
	// measured. It is off because that region can take acknowledged writes with it: 100 of 100 in
	// journal/bugs/member-puts-majority-in-one-region.md. Use it for a step that cannot be avoided, such as replacing a
	// voter in a cluster of two regions.
	AllowRegionMajority bool

	// Unattended says that Recover's confirm asks nobody. Recover then fails where it needs a new decision.
	Unattended bool

	// MaxLevel, unless zero, is the highest to which Upgrade raises the feature level. It lets tests run at an earlier release's.
	MaxLevel wire.Level

	// Dial reaches the admin ports. Nil means the system's sockets.
	Dial tcp.DialFunc

	cluster *config.Cluster
	login   access.Login
	http    *http.Client
	proved  *http.Client // nil unless the password is proved: see login.go
	notes   io.Writer
	link    Link
	vetting vetting

	leftDispute bool // see Outcome
}

// NewClient returns a client that writes its progress and warnings to notes.
func NewClient(cluster *config.Cluster, login access.Login, notes io.Writer) *Client {
	// Unlike the default transport, this one takes no proxy from the environment.
	transport := &http.Transport{IdleConnTimeout: time.Second, TLSClientConfig: login.TLS}
	c := &Client{cluster: cluster, login: login, http: &http.Client{Transport: transport}, notes: notes}
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return tcp.Dialer{Via: c.Dial}.Dial(ctx, address)
	}
	if prover := login.Prover(); prover != nil {
		c.proved = c.newProvingClient(prover)
	}
	c.link = httpLink{c}
	return c
}

// Cluster returns the cluster file.
func (c *Client) Cluster() *config.Cluster { return c.cluster }

func (c *Client) note(format string, args ...any) {
	_, _ = fmt.Fprintf(c.notes, format+"\n", args...) // a lost note is no reason to abandon an operation
}

// Survey asks every node in the file for its status, all at once.
func (c *Client) Survey(ctx context.Context) *Survey {
	nodes := make([]NodeStatus, len(c.cluster.Nodes))
	failures := c.learnRemovals(ctx)
	c.link.Together(len(nodes), func(i int) {
		if n := c.cluster.Nodes[i]; failures[i] == nil {
			nodes[i] = c.link.Status(ctx, n)
		} else {
			nodes[i] = NodeStatus{Name: n.Name, Region: n.Region, Error: failures[i].Error()}
		}
	})
	s := summarize(c.cluster.Name, nodes)
	s.ShareWarnings = s.shareWarnings(c.cluster)
	s.FileWarnings = fileWarnings(nodes, c.link.Now())
	if names := usersWithOldHashes(c.cluster); names != "" {
		s.FileWarnings = append(s.FileWarnings, "a removed node could still be sent the password of "+names+
			", whose hash is of 0.10 or earlier: once all nodes are upgraded, rotate it with perch user --second-password")
	}
	return s
}

// ask decodes a node's answer, of which status is all or part. A failure ends up there.
func (c *Client) ask(ctx context.Context, n config.Node, path string, answer any, status *NodeStatus) {
	c.lookUp(ctx, n)
	timeout := surveyTimeout
	if c.proved != nil {
		timeout = provedSurveyTimeout
	} else if c.login.TLS != nil || c.login.Password != "" {
		timeout = securedSurveyTimeout
	}
	body, err := c.fetch(ctx, n, path, timeout)
	switch {
	case err != nil:
	case json.Unmarshal(body, answer) != nil:
		err = fmt.Errorf("%s is not a Perch admin port", n.Admin)
	case status.Cluster != c.cluster.Name || status.Name != n.Name:
		err = fmt.Errorf("%s is node %s of cluster %s", n.Admin, status.Name, status.Cluster)
	}
	if err != nil {
		*status = NodeStatus{Name: n.Name, Region: n.Region, Error: err.Error()}
	}
}

// fetch gives up on a node that is silent for so long. A large roster makes an answer take many round trips.
func (c *Client) fetch(ctx context.Context, n config.Node, path string, silence time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, longestAnswer)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	timer := time.AfterFunc(silence, func() { giveUp(context.DeadlineExceeded) })
	defer timer.Stop()
	answer, err := c.open(ctx, http.MethodGet, n, path, nil)
	if err != nil {
		return nil, err
	}
	return readAnswer(watchedBody{answer, func() { timer.Reset(silence) }})
}

type watchedBody struct {
	io.ReadCloser
	beforeRead func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.beforeRead()
	return b.ReadCloser.Read(p)
}

// lookUp keeps slow DNS from using up the time that a node has for its answer.
func (c *Client) lookUp(ctx context.Context, n config.Node) {
	var all []string
	for _, other := range c.cluster.Nodes {
		all = append(all, other.Admin)
	}
	tcp.SystemNames.Prepare(ctx, n.Admin, all)
}

// send gives one node an order.
func (c *Client) send(ctx context.Context, to string, v verb, o order) error {
	n, err := c.cluster.Node(to)
	if err != nil {
		return err
	}
	o.Cluster = c.cluster.Name
	body, err := json.Marshal(o)
	if err != nil {
		return err
	}
	if err := c.link.Send(ctx, n, string(v), body); err != nil {
		return fmt.Errorf("%s: %w", to, err)
	}
	return nil
}

func (c *Client) call(ctx context.Context, method string, n config.Node, path string, body []byte) ([]byte, error) {
	answer, err := c.open(ctx, method, n, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return readAnswer(answer)
}

// open returns the body of an answer that is a success, and any other as an error.
func (c *Client) open(ctx context.Context, method string, n config.Node, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := c.newRequest(ctx, method, n, path, body)
	if err != nil {
		return nil, err
	}
	if c.login.Password != "" {
		if err := c.vet(ctx, n); err != nil {
			return nil, notYet{err}
		}
		if c.proved == nil {
			request.SetBasicAuth(c.login.User, c.login.Password)
		}
	}
	response, err := roundTrip(cmp.Or(c.proved, c.http), request, n)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	answer, err := readAnswer(response.Body)
	if err != nil {
		return nil, err
	}
	return nil, failureOf(response.StatusCode, strings.TrimSpace(string(answer)))
}

func (c *Client) newRequest(ctx context.Context, method string, n config.Node, path string, body io.Reader) (*http.Request, error) {
	scheme := "http://"
	if c.login.TLS != nil {
		scheme = "https://"
	}
	return http.NewRequestWithContext(ctx, method, scheme+n.Admin+path, body)
}

func roundTrip(by *http.Client, request *http.Request, n config.Node) (*http.Response, error) {
	response, err := by.Do(request)
	if failure, ok := errors.AsType[loginFailure](err); ok {
		return nil, failure.error
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return nil, pending("nothing listens on %s", n.Admin)
	case errors.Is(err, context.DeadlineExceeded):
		return nil, NoAnswer(n)
	case err != nil:
		return nil, pending("%v", errors.Unwrap(err))
	}
	return response, nil
}

func readAnswer(body io.ReadCloser) ([]byte, error) {
	defer func() { _ = body.Close() }()
	answer, err := io.ReadAll(io.LimitReader(body, maxAnswerSize))
	if err != nil {
		return nil, pending("%v", err)
	}
	return answer, nil
}

// notYet is a failure that time may mend.
type notYet struct{ error }

func pending(format string, args ...any) error { return notYet{fmt.Errorf(format, args...)} }

// pursue calls step with one survey after another for as long as it returns a
// notYet, but no longer than patience. Every command is built on it: a step
// looks at how things stand and gives the order that is still needed, so an
// order whose fate is unknown, or a command that is run again, does no harm.
func (c *Client) pursue(ctx context.Context, patience time.Duration, step func(*Survey) error) error {
	const noteInterval = 3 * time.Second
	start := c.link.Now()
	for noted := start; ; {
		err := step(c.Survey(ctx))
		if _, again := errors.AsType[notYet](err); !again {
			return err
		}
		if c.link.Now().Sub(start) >= patience {
			return fmt.Errorf("gave up after %v: %w", patience, err)
		}
		if c.link.Now().Sub(noted) >= noteInterval {
			c.note("Waiting: %v", err)
			noted = c.link.Now()
		}
		if !c.link.Sleep(ctx, pollInterval) {
			return errors.New("interrupted; see how things stand with perch status, or run the command again")
		}
	}
}

// isUnknownPath reports whether a request failed because the node is of a release that lacks it.
func isUnknownPath(err error) bool { return err != nil && err.Error() == "404 page not found" }
