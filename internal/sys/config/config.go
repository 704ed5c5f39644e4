// Package config reads and checks the cluster file, which names a cluster and
// its nodes.
package config

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/access"
)

// Cluster is the content of a cluster file.
type Cluster struct {
	// Name ties nodes and their data folders together. Nodes of clusters with
	// different names refuse each other.
	Name string

	// MaxClockOffset is the operator's promise about any two nodes' wall clocks. Zero means no promise, and wall
	// clocks are then never trusted. On kestrel with clocks within 1 ms, it cuts a read's longest wait from 150 to
	// 2 ms, and the slowest write goes from 275 to 295 ms (journal/details/clocks.md). It is off because a broken promise can
	// make reads stale. Set it if reads meet writes, you can keep the bound, and you have no chronyd. See
	// journal/stop-times.md.
	MaxClockOffset time.Duration

	// UsesDaemon (clock_source = "daemon") takes each clock's error from its machine's chronyd instead. On kestrel, in
	// one run, a hot key's read p99 was 6 to 8 ms with good clocks (journal/bugs/fast-slew.md); an earlier run had
	// 214 ms at a node whose chronyd was stopped (journal/time-daemon.md). It is off because it needs chronyd, and one
	// that understates its error can make reads stale. Prefer it to MaxClockOffset wherever chronyd runs.
	UsesDaemon bool

	// ClockDaemon turns nothing on. Set it if that daemon's command port is not 127.0.0.1:323.
	ClockDaemon string

	// WriteBudget is the write latency that the planner tries to keep within. Zero means its default. If set, it also
	// limits stop times, in place of 35 ms over the quickest that a write could be: a larger budget favours reads (not
	// measured). Unset, the limit follows the distances by itself. Set it if you have a target for write latency. No
	// journal entry covers the setting: see journal/details/clocks.md, and journal/stop-times.md for the 35 ms.
	WriteBudget time.Duration

	// The log stream is trimmed down to LogMaxSize bytes. Zero lets it follow the room on the disks.
	LogMaxSize uint64

	// LogHoldSize is the most that consumers' groups may keep of it. Zero means the default.
	LogHoldSize uint64

	// LogMaxAge also trims the stream of older entries, which frees disk sooner (not measured). While it is off,
	// LogMaxSize alone bounds the stream, and consumers can resume from further back. Set it if entries should not be
	// kept beyond some age. No journal entry covers the choice: see docs/log.md.
	LogMaxAge time.Duration

	// Certs is the folder of the certificates. If it is set, every port has TLS. That gains privacy and proof of who a
	// peer is, and costs a node 6 or 7 µs of CPU a packet (GETs on loopback; journal/security.md). It is off because
	// the certificates must first be made, by perch certs. Set it, with Users, for any address other than loopback.
	Certs string

	// Backup, if set, has the nodes make backups by themselves. It is off because it needs a place and a key.
	Backup *Backup

	Nodes []Node

	// Users, if there are any, must log in at the client and admin ports, and have rights by key prefix. The cost in
	// CPU for a GET was within the noise of about 15% (journal/security.md). There are none until perch user makes
	// them, so a cluster on loopback needs no password. Add them, with Certs, for any other address.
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

	// Share has a node store only some of the keys, so that a region's disks and memories add up. It is off because
	// a key that a node lacks costs one more hop. Set it when the data outgrows one machine. A folder keeps the
	// share with which it began. See journal/shares-operations.md.
	Share share.Share

	// These two let a stock client in Sentinel mode keep its reads from waiting behind its own writes. One ioredis
	// connection with one write to ten reads had a median read of over 200 ms; Sentinel mode, tried against a stand-in
	// server, gave about 0.5 ms (journal/sentinel.md). They are off unless given addresses; once a client uses
	// Sentinel, a clean stop takes about 8 s (docs/operations.md). Set both if stock clients read and write on one
	// connection.
	Replica  string // address for the Redis protocol, for reads only
	Sentinel string // address for Redis Sentinel's protocol

	ClockDaemon string // if set, takes the place of the cluster's
}
