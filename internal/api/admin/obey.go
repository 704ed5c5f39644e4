package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is the node's end of a [Link], without the HTTP.

// Describe returns a node's answer to a request for its status.
func Describe(v View) NodeStatus { return describe(v) }

// WhyNotReady is the Waiting of that answer.
func WhyNotReady(v View) string { return v.waiting() }

// ParseOrder returns what a node must do on its loop to carry out an order.
func ParseOrder(n Node, v string, body []byte) (Operation, error) {
	o, err := decodeOrder(n, body)
	if err != nil {
		return nil, err
	}
	return o.operation(verb(v), n)
}

// ParseStaging returns the checkpoint under which a node must stage a backup.
func ParseStaging(n Node, body []byte, h backup.Header) (wire.Checkpoint, error) {
	o, err := decodeOrder(n, body)
	if err != nil {
		return wire.Checkpoint{}, err
	}
	members, err := o.founders()
	if err != nil {
		return wire.Checkpoint{}, err
	}
	if o.Backup != backupName(h) {
		return wire.Checkpoint{}, errors.New("that is not the backup that the order names: has the file been replaced?")
	}
	if err := version.Build.Check("the backup", h.Level); err != nil {
		return wire.Checkpoint{}, err
	}
	view, first := roster.New(0, members, roster.Default()), o.firstCheckpoint(members)
	first.Levels.Active = h.Level
	for _, node := range h.Removed {
		if _, isFounder := view.Member(node); !isFounder {
			first.Removed = append(first.Removed, node)
		}
	}
	return first, nil
}

func decodeOrder(n Node, body []byte) (o order, err error) {
	if err := json.Unmarshal(body, &o); err != nil {
		return o, fmt.Errorf("malformed order: %w", err)
	}
	return o, handlers{node: n}.checkCluster(o)
}

// statusCodeOf says whether an order that failed is worth repeating.
func statusCodeOf(err error) int {
	switch {
	case errors.Is(err, machine.ErrTryAgain), errors.Is(err, machine.ErrLoading):
		return statusNoEffect
	case errors.Is(err, machine.ErrUnknown):
		return statusUnknown
	}
	return http.StatusConflict
}

// failureOf is the inverse of statusCodeOf, for the command.
func failureOf(code int, text string) error {
	if code == statusNoEffect || code == statusUnknown {
		return pending("%s", text)
	}
	return errors.New(text)
}
