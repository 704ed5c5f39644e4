package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/perchdb/perch/internal/protocol/removal"
	"github.com/perchdb/perch/internal/sys/config"
)

// removed lists the names that the log has removed. It needs no password, since it tells a caller whom not to give one.
func (h handlers) removed(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(h.node.View().Replica.Retired) // it fails only if the caller has gone
}

// A vetting keeps a client's password from the removed nodes that its cluster file still lists.
type vetting struct {
	mu   sync.Mutex
	said removal.Testimony // nil until the nodes have been asked
}

// learnRemovals asks each node that has not answered yet. It returns why, for those that still have not.
func (c *Client) learnRemovals(ctx context.Context) (failures []error) {
	c.vetting.mu.Lock()
	defer c.vetting.mu.Unlock()
	return c.askForRemovals(ctx)
}

// askForRemovals is learnRemovals for a caller that holds the lock.
func (c *Client) askForRemovals(ctx context.Context) (failures []error) {
	nodes, v := c.cluster.Nodes, &c.vetting
	failures = make([]error, len(nodes))
	if c.login.Password == "" {
		return failures
	}
	names := make([][]string, len(nodes))
	c.link.Together(len(nodes), func(i int) {
		var hasAnswered bool
		if names[i], hasAnswered = v.said[nodes[i].Name]; !hasAnswered {
			names[i], failures[i] = c.removalsAt(ctx, nodes[i])
		}
	})
	if ctx.Err() != nil { // Some had no chance to answer.
		return failures
	}
	v.said = removal.Testimony{}
	for i, n := range nodes {
		if failures[i] == nil {
			v.said[n.Name] = names[i]
		}
	}
	return failures
}

// removalsAt takes any answer but a list for an empty one. An earlier release has no such list.
func (c *Client) removalsAt(ctx context.Context, n config.Node) (names []string, err error) {
	c.lookUp(ctx, n)
	ctx, cancel := context.WithTimeout(ctx, securedSurveyTimeout)
	defer cancel()
	request, err := c.newRequest(ctx, http.MethodGet, n, "/removed", nil)
	if err != nil {
		return nil, err
	}
	response, err := roundTrip(c.http, request, n)
	if err != nil {
		return nil, err
	}
	body, err := readAnswer(response.Body)
	if err != nil || json.Unmarshal(body, &names) != nil {
		return nil, err
	}
	return names, nil
}

// vet returns an error if a node must not get the password.
func (c *Client) vet(ctx context.Context, n config.Node) error {
	c.vetting.mu.Lock()
	defer c.vetting.mu.Unlock()
	if c.vetting.said == nil {
		c.askForRemovals(ctx)
	}
	if accuser := c.vetting.said.Accuser(n.Name, len(c.cluster.Nodes)); accuser != "" {
		return fmt.Errorf("%s says that %s was removed, so it is sent no password: take it out of the cluster file", accuser, n.Name)
	}
	if c.vetting.said == nil {
		return NoAnswer(n)
	}
	return nil
}
