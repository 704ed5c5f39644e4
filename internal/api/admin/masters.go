package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/sentinel"
	"github.com/perchdb/perch/internal/protocol/master"
)

// homeTimeout allows for a node that has only just returned, and for a hand-back that has to be tried again.
const homeTimeout = 45 * time.Second

// leaveTimeout outlasts a move whose clients never drain.
const leaveTimeout = 12 * time.Second

// readersNotice is for a master's readers to leave, once its writers have.
const readersNotice = 2 * time.Second

// Masters is a node's sentinel.
type Masters interface {
	Standings() (_ []sentinel.Standing, current bool)
	RequestHome()
	RequestLeave()
}

func (h handlers) masters(w http.ResponseWriter, _ *http.Request) {
	standings, current := h.node.Masters().Standings()
	if !current {
		answer(w, http.StatusServiceUnavailable, "this node cannot reach a majority of voters")
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(standings) // It fails only if the caller has gone.
}

func (h handlers) moveMasters(request func(Masters)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if want := h.node.View().Cluster; r.URL.Query().Get("cluster") != want {
			answer(w, http.StatusBadRequest, "this node is of cluster "+want)
			return
		}
		request(h.node.Masters())
		h.masters(w, r)
	}
}

func (c *Client) movePath(where string) string {
	return "/masters/" + where + "?" + url.Values{"cluster": {c.cluster.Name}}.Encode()
}

// A departure sends a master's clients elsewhere before it is removed.
type departure struct {
	firstAsked, lastAsked time.Time
}

// goesOn reports whether the removal should wait. Nothing that the node does can hold it up for long.
func (d *departure) goesOn(ctx context.Context, c *Client, node NodeStatus) bool {
	if c.askToLeave(ctx, node) {
		d.lastAsked = c.link.Now()
		d.firstAsked = cmp.Or(d.firstAsked, d.lastAsked)
	}
	if d.firstAsked.IsZero() {
		return false
	}
	now := c.link.Now()
	return now.Sub(d.lastAsked) < readersNotice && now.Sub(d.firstAsked) < leaveTimeout
}

// askToLeave reports whether a node has regions, and has agreed to give them up.
func (c *Client) askToLeave(ctx context.Context, status NodeStatus) (isLeaving bool) {
	n, err := c.cluster.Node(status.Name)
	if err != nil || len(status.MasterOf) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*surveyTimeout)
	defer cancel()
	_, err = c.call(ctx, http.MethodPost, n, c.movePath("leave"), nil)
	return err == nil
}

// Masters returns each region's master. There are none until some client has asked a sentinel.
func (c *Client) Masters(ctx context.Context) ([]sentinel.Standing, error) {
	return c.askForMasters(ctx, http.MethodGet, "/masters")
}

// SendMastersHome has each stand-in hand its region back, if the region has a node that can serve.
func (c *Client) SendMastersHome(ctx context.Context) (standings []sentinel.Standing, err error) {
	path := c.movePath("home")
	err = c.pursue(ctx, homeTimeout, func(*Survey) error {
		if standings, err = c.askForMasters(ctx, http.MethodPost, path); err != nil {
			return err
		}
		for _, s := range standings {
			switch {
			case s.Obstacle != "":
				return pending("%s keeps %s: %s", s.Node, s.Region, s.Obstacle)
			case s.Away || s.State != master.Seated:
				return pending("%s is handing %s over", s.Node, s.Region)
			}
		}
		return nil
	})
	return standings, err
}

// askForMasters asks all nodes, and keeps the latest word on each region. Among equals, the master's own counts.
func (c *Client) askForMasters(ctx context.Context, method, path string) ([]sentinel.Standing, error) {
	c.learnRemovals(ctx) // It may wait for a silent node, which should not count against the others.
	nodes := c.cluster.Nodes
	answers := make([][]sentinel.Standing, len(nodes))
	failures := make([]error, len(nodes))
	c.link.Together(len(nodes), func(i int) {
		c.lookUp(ctx, nodes[i])
		ctx, cancel := context.WithTimeout(ctx, 2*surveyTimeout)
		defer cancel()
		body, err := c.call(ctx, method, nodes[i], path, nil)
		if err == nil {
			err = json.Unmarshal(body, &answers[i])
		}
		if err != nil {
			failures[i] = fmt.Errorf("%s: %w", nodes[i].Name, err)
		}
	})
	if !slices.Contains(failures, nil) {
		return nil, failures[0]
	}
	latest := map[string]sentinel.Standing{}
	for i, standings := range answers {
		for _, s := range standings {
			known := latest[s.Region].Term
			if s.Term > known || s.Term == known && string(s.Node) == nodes[i].Name {
				latest[s.Region] = s
			}
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b sentinel.Standing) int { return cmp.Compare(a.Region, b.Region) }), nil
}
