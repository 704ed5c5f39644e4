package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// redisFlags holds the part of perch import's command line that is for a running Redis.
type redisFlags struct {
	from    string
	compare bool
	partial bool
	mirror  bool
	merge   bool
}

func (r *redisFlags) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.from, "from", "", "copy the Redis or Valkey at this `URL`, such as redis://HOST:PORT (its password may be in $REDISCLI_AUTH)")
	// --compare is off because it copies nothing. Pass it after a copy, to check that. See journal/moving-in.md.
	cmd.Flags().BoolVar(&r.compare, "compare", false, "with --from, write nothing, and name the keys that differ")
	// --partial is off because a script would take a part for the whole. Pass it for each master of a Redis Cluster, or once
	// the message has shown that nothing needed is left out. See journal/bugs/import-misses-cluster-shards-without-info.md.
	cmd.Flags().BoolVar(&r.partial, "partial", false, "with --from, succeed although the source has, or may have, other shards, databases or data that this leaves out")
	// These two say what the keys are that only Perch has; there is no gain to measure. They are off because one deletes clients'
	// keys, and the other keeps what the source has deleted. See journal/bugs/second-import-keeps-a-deleted-key.md.
	cmd.Flags().BoolVar(&r.mirror, "mirror", false, "with --from or an export, delete the keys that only Perch has, within the export's prefix")
	cmd.Flags().BoolVar(&r.merge, "merge", false, "with --from, keep the keys that only Perch has, and succeed; with an export, do not count them")
	cmd.MarkFlagsMutuallyExclusive("mirror", "merge")
	cmd.MarkFlagsMutuallyExclusive("mirror", "compare")
	for _, forFiles := range []string{"place", "queue", "format", "header", "literal"} {
		cmd.MarkFlagsMutuallyExclusive("from", forFiles)
	}
}

func (r *redisFlags) run(cmd *cobra.Command, cluster *config.Cluster, region string, lane int, args []string) error {
	for _, flag := range []string{"compare", "partial"} {
		if r.from == "" && cmd.Flags().Changed(flag) {
			return fmt.Errorf("--%s needs --from", flag)
		}
	}
	if len(args) > 0 {
		return errors.New("give either a file or --from")
	}
	options, err := movein.ParseURL(r.from, os.Getenv("REDISCLI_AUTH"))
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	source, err := movein.ConnectSource(ctx, options)
	if err != nil {
		return err
	}
	defer source.Close()
	login, err := logIn(cmd, cluster)
	if err != nil {
		return err
	}
	c, err := connectPatiently(cmd, cluster, login, region)
	if err != nil {
		return err
	}
	defer c.Close()

	start := time.Now()
	bar := progress.New(cmd.ErrOrStderr(), "keys", source.CountKeys(ctx))
	report := &movein.Report{Progress: bar.Set, Trouble: func(key string, reason error) { cmd.PrintErrf("%.200q: %v\n", key, reason) }}
	nodes := r.nodesToSearch(cluster, login, c.Region())
	var copied *movein.Copied
	if r.compare {
		err = movein.Compare(ctx, source, nodes, report)
	} else {
		copied, err = movein.Copy(ctx, source, movein.Target{Link: bulk.Over(c), User: login.User, Lane: lane}, report)
	}
	bar.Finish()
	var omissions []movein.Omission
	if err == nil {
		omissions, err = source.LeftOut(ctx)
	}
	if err != nil {
		return fmt.Errorf("it stopped after %d keys, and can be run again: %w", report.Keys, err)
	}
	result, err := r.conclude(cmd, report, omissions, time.Since(start))
	switch {
	case r.compare || r.merge:
	case err != nil && r.mirror:
		err = fmt.Errorf("%w; so --mirror has deleted nothing", err)
	case err != nil:
	case r.mirror && slices.ContainsFunc(omissions, func(o movein.Omission) bool { return o.HidesKeys }):
		err = fmt.Errorf("%s; so a key that the source lacks may not have been deleted there, and --mirror has deleted nothing", result)
	case r.mirror && report.Keys == 0: // as after a restart without a dump, or with a wrong address
		err = errors.New("the source is empty, so --mirror has deleted nothing: use FLUSHALL if Perch should be empty too")
	case r.mirror:
		deleted, err := copied.DeleteExtras(ctx, source, nodes)
		if result = fmt.Sprintf("%s, and deleted %d that only Perch had", result, deleted); err != nil {
			return fmt.Errorf("%s, but then it stopped, and can be run again: %w", result, err)
		}
	default:
		err = refuseExtras(cmd, source, nodes, report, result)
	}
	return announce(cmd, err, "%s", result)
}

// conclude succeeds only if nothing is missing that the command line has not left out itself.
func (r *redisFlags) conclude(cmd *cobra.Command, report *movein.Report, omissions []movein.Omission, took time.Duration) (result string, err error) {
	isAsMeant := true
	for _, omission := range omissions {
		cmd.PrintErrln("this leaves out", omission.What)
		isAsMeant = isAsMeant && omission.OtherDatabase && movein.NamesDatabase(r.from)
	}
	result = fmt.Sprintf("copied %d keys in %v", report.Keys, took.Round(100*time.Millisecond))
	if r.compare {
		result = fmt.Sprintf("all %d keys are the same", report.Keys)
	}
	if len(omissions) > 0 {
		result += ", but this leaves out what is named above"
	}
	switch {
	case r.compare && report.Troubled > 0:
		return "", fmt.Errorf("%d of %d keys differ", report.Troubled, report.Keys)
	case report.Troubled > 0:
		return "", fmt.Errorf("copied %d keys, but not the %d above", report.Keys-report.Troubled, report.Troubled)
	case !isAsMeant && !r.partial:
		return "", fmt.Errorf("%s; pass --partial if that is meant", result)
	}
	return result, nil
}

func refuseExtras(cmd *cobra.Command, source *movein.Server, nodes movein.Nodes, report *movein.Report, result string) error {
	extras, err := movein.FindExtras(cmd.Context(), source, nodes)
	if err != nil {
		return fmt.Errorf("%s, but could not search for keys that only Perch has (--merge skips that): %w", result, err)
	}
	if extras.Count == 0 {
		return nil
	}
	for _, key := range extras.First {
		report.Trouble(key, movein.ErrExtra)
	}
	return fmt.Errorf("%s, but Perch also has %d that the source lacks, and --compare names them all: pass --mirror to delete them, or --merge to keep them", result, extras.Count)
}

func (r *redisFlags) nodesToSearch(cluster *config.Cluster, login access.Login, region string) movein.Nodes {
	nodes := movein.Nodes{Prefixes: []string{""}}
	if i := slices.IndexFunc(cluster.Users, func(u access.User) bool { return u.Name == login.User }); i >= 0 {
		nodes.Prefixes = slices.Concat(cluster.Users[i].Write, cluster.Users[i].Admin)
		if r.compare {
			nodes.Prefixes = cluster.Users[i].Readable()
		}
	}
	if r.merge {
		nodes.Prefixes = nil
	}
	for _, isNear := range []bool{true, false} {
		for _, n := range cluster.Nodes {
			if (n.Region == region) == isNear {
				nodes.Options = append(nodes.Options, optionsForNode(n, login))
			}
		}
	}
	return nodes
}

// optionsForNode has each connection logged in before go-redis gets it, since that could only send the password.
func optionsForNode(n config.Node, login access.Login) *redis.Options {
	prover := login.Prover()
	if prover == nil {
		return &redis.Options{Addr: n.Client, Username: login.User, Password: login.Password, TLSConfig: login.TLS}
	}
	return &redis.Options{Addr: n.Client, Dialer: func(ctx context.Context, _, address string) (net.Conn, error) {
		const patience = 10 * time.Second
		socket, err := tcp.Dialer{Timeout: patience, TLS: login.TLS}.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(socket.SetDeadline(time.Now().Add(patience)), prover.LogInAtPort(ctx, socket.(*tls.Conn))); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
		return socket, socket.SetDeadline(time.Time{})
	}}
}
