package main

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

// An entrance is a perch proxy. To the clients and the judge it is one more node, which no fault ever stops.
const entrancePrefix = "proxy-"

// openEntrances starts one in each region, over that region's nodes and the two nearest others.
func (c *cluster) openEntrances() (entrances []target, closeAll func(), err error) {
	var commands []*exec.Cmd
	var closed atomic.Bool
	closeAll = func() {
		closed.Store(true)
		for _, command := range commands {
			_ = command.Process.Kill() // it may have ended, which is noted below
		}
	}
	c.Entrances = map[string][]string{}
	for place, region := range c.geo.regions {
		nodes := c.members()
		slices.SortStableFunc(nodes, func(a, b *node) int {
			return cmp.Compare(c.geo.oneWay[place][a.place], c.geo.oneWay[place][b.place])
		})
		own := len(c.where(func(n *node) bool { return n.Region == region }))
		nodes = nodes[:own+2]
		var addresses []string
		for _, n := range nodes {
			addresses = append(addresses, n.Client)
		}
		t := target{Name: entrancePrefix + region, Region: region, Client: freeAddress(&c.port)}
		c.Entrances[t.Name] = namesOf(nodes)
		out, err := os.Create(filepath.Join(*dir, t.Name+".log"))
		if err != nil {
			return nil, closeAll, err
		}
		command := exec.Command(*binary, "proxy", "--listen", t.Client, "--region", region, "--nodes", strings.Join(addresses, ","))
		command.Stderr = out
		if err := errors.Join(command.Start(), out.Close()); err != nil {
			return nil, closeAll, err
		}
		commands = append(commands, command)
		go func() {
			if err := command.Wait(); !closed.Load() {
				c.upset("%s ended by itself (%v)", t.Name, err)
			}
		}()
		entrances = append(entrances, t)
	}
	return entrances, closeAll, nil
}

// clientsToken leaves out a token that a proxy chose. The entry is then matched to its write by
// its arguments alone, so a write that a proxy applied twice still shows.
func (h *History) clientsToken(e Entry) string {
	if len(h.Entrances) > 0 && !strings.HasPrefix(e.Token, h.Prefix) {
		return ""
	}
	return e.Token
}

// lostWatchInAFault reports whether a proxy failed a watch as docs/clients.md allows, since its node may have failed.
func (t *trial) lostWatchInAFault(op *Op) bool {
	return t.Entrances[op.Node] != nil && op.Args[0] == "EXEC" && op.Reply == null && t.disturbed(op.Since, op.Return, "")
}

// lostCursorInAFault is the same for a SCAN.
func (t *trial) lostCursorInAFault(op *Op) bool {
	return t.Entrances[op.Node] != nil && strings.HasPrefix(op.Err, "ERR invalid cursor") && t.disturbed(op.Call, op.Return, "")
}

// hadNoNode reports whether a fault had stopped every node of a proxy. It then turns new connections away.
func (t *trial) hadNoNode(op *Op) bool {
	nodes := t.Entrances[op.Node]
	wasRunning := func(node string) bool {
		_, stayed := t.Logs[node]
		isMember := stayed || t.disturbed(op.Return, never, node) // the fault that removes a node also stops it
		return isMember && !t.disturbed(op.Call-op.Idle, op.Return, node)
	}
	return nodes != nil && !slices.ContainsFunc(nodes, wasRunning)
}
