// Package config reads and checks the cluster file, which names a cluster and
// its nodes.
package config

import (
	"time"

	"github.com/perchdb/perch/internal/access"
)

// Cluster is the content of a cluster file.
type Cluster struct {
	// Name ties nodes and their data folders together. Nodes of clusters with
	// different names refuse each other.
	Name string

	// MaxClockOffset is the operator's promise about any two nodes' wall
	// clocks. Zero means no promise, and wall clocks are then never trusted.
	MaxClockOffset time.Duration

	// UsesDaemon says that each node takes its clock's error from its machine's chronyd
	// instead. ClockDaemon, if set, is the address of that daemon's command port.
	UsesDaemon  bool
	ClockDaemon string

	// WriteBudget is the write latency that the planner tries to keep within. Zero
	// means its default.
	WriteBudget time.Duration

	// The log stream is trimmed down to LogMaxSize bytes, and of entries older than
	// LogMaxAge. Zero means the default size, and any age.
	LogMaxSize uint64
	LogMaxAge  time.Duration

	// Certs is the folder of the certificates. If it is set, every port has TLS.
	Certs string

	Nodes []Node

	// Users, if there are any, must log in at the client and admin ports.
	Users []access.User
}

// Secure reports whether the cluster can face a network that is not trusted.
func (c *Cluster) Secure() bool { return c.Certs != "" && len(c.Users) > 0 }

// Node is one [[node]] table.
type Node struct {
	Name   string
	Region string
	Client string // address for the Redis protocol
	Peer   string // address for other nodes
	Admin  string // address for HTTP
	Voter  bool

	// These two may be empty.
	Replica  string // address for the Redis protocol, for reads only
	Sentinel string // address for Redis Sentinel's protocol

	ClockDaemon string // if set, takes the place of the cluster's
}
