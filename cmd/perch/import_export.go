package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/api/movein"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/progress"
)

// An exportImport is perch import of a file from perch export.
type exportImport struct {
	cmd     *cobra.Command
	cluster *config.Cluster
	login   access.Login
	flags   *importFlags
	file    *movein.File
	later   *movein.File // of --undo
}

// check reads a whole export. It refuses a key that the user may not write, since the import would stop halfway.
func (e *exportImport) check(open func() io.Reader) (*movein.File, error) {
	file := &movein.File{Open: open, Literal: e.flags.check.Literal}
	user := slices.IndexFunc(e.cluster.Users, func(u access.User) bool { return u.Name == e.login.User })
	return file, file.Check(func(key []byte) error {
		if user >= 0 && !e.cluster.Users[user].May(access.Write, key) {
			return fmt.Errorf("by the cluster file, user %s may not write the key %.100q", e.login.User, key)
		}
		return nil
	})
}

// prepare checks all that can be known before the first write.
func (e *exportImport) prepare(open func() io.Reader) (err error) {
	if e.file, err = e.check(open); err != nil {
		return err
	}
	switch {
	case e.flags.check.Header, e.cmd.Flags().Changed("place"):
		return errors.New("an export needs no --header or --place: leave that out")
	case e.flags.source.mirror && e.file.IsEdited:
		return errors.New("the export has been edited, so --mirror could delete keys that it once had: export a narrower --prefix instead")
	case e.flags.undo == "":
		return nil
	}
	input, err := os.Open(e.flags.undo) // It is only read, until the process ends.
	if err != nil {
		return err
	}
	spool, err := bulk.NewSpool(input)
	if err == nil {
		e.later, err = e.check(spool.Open)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", e.flags.undo, err)
	case e.file.IsEdited != e.later.IsEdited:
		return errors.New("only one of the exports has been edited, so --undo would take that for a change in the cluster: edit both alike")
	}
	return nil
}

func (e *exportImport) run(target movein.Target, region string) error {
	start, bar := time.Now(), progress.New(e.cmd.ErrOrStderr(), "keys", e.file.Keys)
	report := &movein.Report{Progress: bar.Set, Trouble: func(key string, reason error) { e.cmd.PrintErrf("%.200q: %v\n", key, reason) }}
	if e.later != nil {
		done, err := movein.Undo{Before: e.file, After: e.later, Target: target, Report: report, AcceptsGap: e.flags.acceptsGap}.Run(e.cmd.Context())
		bar.Finish()
		return e.concludeUndo(done, err)
	}
	nodes := e.flags.source.nodesToSearch(e.cluster, e.login, region)
	nodes.Prefixes = within(e.file.Prefix, nodes.Prefixes)
	load := movein.Load{File: e.file, Target: target, Report: report, Queue: e.flags.queue}
	var others movein.Extras
	var searchFailure error
	if !e.flags.source.mirror { // Before the writes, the search is over fewer keys.
		load.BeforeWrites = func(ctx context.Context) { others, searchFailure = movein.FindExtras(ctx, e.file, nodes) }
	}
	copied, err := load.Run(e.cmd.Context())
	bar.Finish()
	switch {
	case err != nil:
		return fmt.Errorf("the import stopped after %d keys, and can be run again: %w", report.Keys, err)
	case report.Troubled > 0:
		return fmt.Errorf("imported %d keys, but not the %d above, and deleted none", report.Keys-report.Troubled, report.Troubled)
	}
	result := fmt.Sprintf("imported %d keys as of position %d in %v", report.Keys, e.file.Position, time.Since(start).Round(100*time.Millisecond))
	if load.Ended > 0 {
		result += fmt.Sprintf(", left out %d whose TTL had run out", load.Ended)
	}
	switch {
	case e.flags.source.mirror:
		deleted, err := copied.DeleteExtras(e.cmd.Context(), e.file, nodes)
		if result += fmt.Sprintf(", and deleted %d that the export lacks", deleted); err != nil {
			return fmt.Errorf("%s, but then it stopped, and can be run again: %w", result, err)
		}
	case searchFailure != nil:
		result += fmt.Sprintf(", and kept any that the export lacks, but could not count them: %v", searchFailure)
	case others.Count > 0:
		result += fmt.Sprintf(", and kept %d that the export lacks, such as %.100q; --mirror deletes those", others.Count, others.First[0])
	}
	return announce(e.cmd, nil, "%s", result)
}

func (e *exportImport) concludeUndo(done movein.Undone, err error) error {
	if done.Gap != nil {
		e.cmd.PrintErrf("Warning: %v. So later writes may have been undone too.\n", done.Gap)
	}
	if errors.Is(err, movein.ErrNoProof) {
		err = fmt.Errorf("%w; --accept-gap goes on at that risk", err)
	}
	switch {
	case err != nil && done.Undone == 0:
		return err
	case errors.Is(err, bulk.ErrSuperseded):
		return fmt.Errorf("the undo stopped after %d keys: %w", done.Undone, err)
	case err != nil:
		return fmt.Errorf("the undo stopped after %d keys, and can be run again: %w", done.Undone, err)
	case done.Left > 0:
		return fmt.Errorf("undid changes to %d keys, but left what is named above in %d", done.Undone, done.Left)
	}
	return announce(e.cmd, nil, "undid the changes to %d keys after position %d and through %d", done.Undone, e.file.Position, e.later.Position)
}

// within returns the prefixes of the keys that have both one prefix and any of some others.
func within(prefix string, others []string) (both []string) {
	for _, other := range others {
		if shorter := min(len(prefix), len(other)); prefix[:shorter] == other[:shorter] {
			both = append(both, max(prefix, other))
		}
	}
	return both
}
