package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// inspectInterval is how soon the status shows that a file has changed.
const inspectInterval = 5 * time.Second

// settings is what a node has taken from its cluster file and its certificates.
//
// A reload reads and checks all the files before it changes anything, so a bad one leaves the node as it
// was. Nothing is reloaded unasked, since a file may be half written and still make sense. The
// files are only inspected, so that an operator hears of a bad one before a restart does.
type settings struct {
	opts           Options
	users          *access.Users // nil if nobody has to log in
	certs          *certs.Node   // nil without TLS
	onUsersChanged func([]access.Change)
	onRenewed      func()

	// These belong to watch. The list of nodes is that of the last good file, and the others are in force.
	usersDigest, authoritiesDigest, nodesDigest string

	status   atomic.Pointer[admin.Files]
	lastGood atomic.Pointer[config.Cluster]
}

func newSettings(opts Options, users *access.Users, own *certs.Node, onRenewed func(), onUsersChanged func([]access.Change)) *settings {
	s := &settings{opts: opts, users: users, certs: own, onRenewed: onRenewed, onUsersChanged: onUsersChanged}
	s.noteInForce(opts.Cluster)
	s.publish("")
	return s
}

func (s *settings) noteInForce(file *config.Cluster) {
	s.usersDigest = file.UsersDigest()
	s.authoritiesDigest = certs.AuthoritiesDigest(file)
	s.nodesDigest = file.NodesDigest()
	s.lastGood.Store(file)
}

func (s *settings) publish(problem string) {
	s.status.Store(&admin.Files{Problem: problem, Digests: map[string]string{
		"users":       s.usersDigest,
		"authorities": s.authoritiesDigest,
		"nodes":       s.nodesDigest,
		"settings":    s.opts.Cluster.SettingsDigest(),
	}})
}

func (s *settings) watch(ctx context.Context) {
	for s.opts.ClusterPath != "" {
		select {
		case <-ctx.Done():
			return
		case answer := <-s.opts.Reload:
			answer(s.reload())
		case <-time.After(inspectInterval):
		}
		s.publish(s.inspect())
	}
}

const needsRestart = "its settings have changed, and only a restart puts those in force"

func (s *settings) reload() error {
	file, own, err := s.read()
	if err != nil {
		s.opts.Log.Error("reloaded nothing", "error", err)
		return err
	}
	if own != nil {
		s.certs.Renew(own)
		s.onRenewed()
	}
	var changed []string
	if s.users != nil {
		changes := s.users.Replace(file.Users)
		s.onUsersChanged(changes)
		for _, change := range changes {
			changed = append(changed, change.Name)
		}
	}
	s.noteInForce(file)
	s.opts.Log.Info("reloaded the users and the certificates", "changed_users", changed)
	if s.hasOtherSettings(file) {
		s.opts.Log.Warn("this node is not as its file says: " + needsRestart)
	}
	return nil
}

// read returns the files as they are now, if a reload could take them up.
func (s *settings) read() (*config.Cluster, *certs.Node, error) {
	running := s.opts.Cluster
	file, err := config.Load(s.opts.ClusterPath)
	switch {
	case err != nil:
		return nil, nil, err
	case file.Name != running.Name:
		return nil, nil, fmt.Errorf("the file is of cluster %q, and this node is of %q", file.Name, running.Name)
	case (len(file.Users) == 0) != (s.users == nil):
		return nil, nil, errors.New("only a restart can add the first user or remove the last")
	case (file.Certs == "") != (s.certs == nil):
		return nil, nil, errors.New("only a restart can turn TLS on or off")
	}
	if _, err := file.Node(s.opts.Name); err != nil {
		return nil, nil, err
	}
	own, err := certs.Load(file, s.opts.Name)
	if own != nil {
		self, _ := running.Node(s.opts.Name) // The node has started as it.
		err = s.certs.CheckSuccessor(own, self)
	}
	return file, own, err
}

// inspect says why the files as they are now are not in force, or returns "".
func (s *settings) inspect() (problem string) {
	file, own, err := s.read()
	if err != nil {
		reason, _, _ := strings.Cut(err.Error(), ":\n") // The rest quotes the file, which a monitor may not read.
		return "it cannot take up its files as they are now: " + reason
	}
	s.nodesDigest = file.NodesDigest()
	s.lastGood.Store(file)
	switch {
	case file.UsersDigest() != s.usersDigest:
		return "its file has other users than those in force: send it SIGHUP"
	case own != nil && !s.certs.Equal(own):
		return "its certificates have changed since it read them: send it SIGHUP"
	case s.hasOtherSettings(file):
		return needsRestart
	}
	return ""
}

func (s *settings) hasOtherSettings(file *config.Cluster) bool {
	then, _ := s.opts.Cluster.Node(s.opts.Name)
	now, _ := file.Node(s.opts.Name) // read has found it
	now.Voter = then.Voter           // The log says who votes.
	now.Share = then.Share           // The folder says what it stores.
	return now != then || file.SettingsDigest() != s.opts.Cluster.SettingsDigest()
}
