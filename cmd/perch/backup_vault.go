package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/vault"
	"github.com/perchdb/perch/internal/vault/rebuild"
	"github.com/perchdb/perch/internal/vault/scratch"
)

var errNoScratch = errors.New("cannot make a file to work in")

func newBackupListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list LOCATION",
		Short: "Show what scheduled backups can restore",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			v, err := openVault(args[0])
			if err != nil {
				return err
			}
			catalogs, err := v.Catalogs(cmd.Context())
			if err == nil && len(catalogs) == 0 {
				return errors.New("there are no backups at that location")
			}
			var list strings.Builder
			for _, c := range catalogs {
				list.WriteString(c.String())
			}
			return announce(cmd, err, "%s", strings.TrimSpace(list.String()))
		},
	}
}

func newBackupExtractCommand() *cobra.Command {
	var from extraction
	cmd := &cobra.Command{
		Use:     "extract LOCATION FILE",
		Short:   "Make a backup file from scheduled backups, as of a position or a time",
		Example: "  perch backup extract s3://backups/perch before.perch --key backup.key --position 81233",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := from.extractTo(cmd, args[0], args[1]); err != nil {
				return err
			}
			r, err := admin.CheckBackup(cmd.Context(), args[1], cmd.ErrOrStderr())
			return describeBackup(cmd, r, err, "The backup is in "+args[1]+".")
		},
	}
	from.declare(cmd)
	return cmd
}

func openVault(location string) (_ vault.Vault, err error) {
	if !strings.Contains(location, "://") {
		if location, err = filepath.Abs(location); err != nil {
			return vault.Vault{}, err
		}
	}
	return vault.Open(location)
}

// An extraction is the flags that choose a state from scheduled backups.
type extraction struct {
	keyPath, timeline, time string
	position                uint64
	unsigned                bool
	roots                   *x509.CertPool // of the cluster that is restored into; they count if the key file names no authority
}

func (e *extraction) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&e.keyPath, "key", "", "the `file` with the private key of scheduled backups")
	cmd.Flags().Uint64Var(&e.position, "position", 0, "the `position` of the last write to keep (default: the end of the kept log)")
	cmd.Flags().StringVar(&e.time, "time", "", "keep the writes up to this `time`, such as 2027-01-08T14:30:00Z")
	cmd.Flags().StringVar(&e.timeline, "timeline", "", "the `name` of the log to follow, if perch backup list shows several")
	// --unsigned is off because whoever can write to the location could then choose what is restored; there is no gain to measure.
	// Pass it for a cluster without TLS, whose nodes sign nothing. See journal/bugs/restore-takes-a-forged-backup.md.
	cmd.Flags().BoolVar(&e.unsigned, "unsigned", false, "take scheduled backups without checking that a node wrote them, as those of a cluster without TLS")
	cmd.MarkFlagsMutuallyExclusive("position", "time")
}

// namesVault reports whether a command's source is meant as scheduled backups, and not as one backup file.
func namesVault(cmd *cobra.Command, source string) bool {
	if info, err := os.Stat(source); err == nil && info.IsDir() {
		return true
	}
	return strings.Contains(source, "://") || slices.ContainsFunc([]string{"key", "position", "time", "timeline", "unsigned"}, cmd.Flags().Changed)
}

func (e *extraction) request(cmd *cobra.Command, location string) (r rebuild.Request, err error) {
	r.Timeline = e.timeline
	if cmd.Flags().Changed("position") {
		r.Limit.Position = &e.position
	}
	if cmd.Flags().Changed("time") {
		if r.Limit.Time, err = time.Parse(time.RFC3339, e.time); err != nil || r.Limit.Time.IsZero() {
			return r, fmt.Errorf("--time is %q: give a time with its zone, such as 2027-01-08T14:30:00Z", e.time)
		}
	}
	if e.keyPath == "" {
		return r, errors.New("scheduled backups are encrypted: name the private key's file with --key")
	}
	var roots *x509.CertPool
	if r.Keys, roots, err = readKeyFile(e.keyPath); err != nil {
		return r, err
	}
	if r.Vault, err = openVault(location); err != nil || e.unsigned {
		return r, err
	}
	if roots = cmp.Or(roots, e.roots); roots == nil {
		return r, fmt.Errorf("%s has no certificate, so nothing would show that a node wrote these backups: append the cluster's ca.crt to it; "+
			"or, if the cluster had no TLS and you trust all who can write to the location, pass --unsigned", e.keyPath)
	}
	r.Vault.Verifier = certs.Authorities{Roots: roots}
	return r, nil
}

// extract returns a backup in a file with no name, on the disk that has the given folder. It works in that folder.
func (e *extraction) extract(cmd *cobra.Command, location, dir string) (file scratch.File, err error) {
	r, err := e.request(cmd, location)
	if err != nil {
		return file, err
	}
	return writeInScratch(cmd, r, dir, func(r rebuild.Request, out io.Writer) error { return r.WriteBackup(cmd.Context(), out) })
}

func writeInScratch(cmd *cobra.Command, r rebuild.Request, dir string, write func(rebuild.Request, io.Writer) error) (file scratch.File, err error) {
	if file, err = scratch.NewFile(dir); err != nil {
		return file, fmt.Errorf("%w: %w", errNoScratch, err)
	}
	if err := inScratch(cmd, r, dir, func(r rebuild.Request) error { return write(r, file) }); err != nil {
		return file, errors.Join(err, file.Close())
	}
	return file, nil
}

// inScratch gives a request a folder of its own within another, and removes that afterwards.
func inScratch(cmd *cobra.Command, r rebuild.Request, dir string, work func(rebuild.Request) error) (err error) {
	if r.Scratch, err = os.MkdirTemp(dir, "perch-scratch-"); err != nil {
		return err
	}
	stop := beforeHastyExit(func() { _ = removeBusy(r.Scratch) }) // What is left cannot be read.
	defer stop()
	r.Note = func(format string, args ...any) { cmd.PrintErrf(format+"\n", args...) }
	r.Fatal = func(err error) {
		cmd.PrintErrln("perch:", errors.Join(err, removeBusy(r.Scratch)))
		os.Exit(1)
	}
	return errors.Join(work(r), os.RemoveAll(r.Scratch))
}

// extractTo writes a new backup file, which appears only when it is whole.
func (e *extraction) extractTo(cmd *cobra.Command, location, path string) error {
	if err := admin.CheckIsNew(path); err != nil {
		return err
	}
	file, err := e.extract(cmd, location, filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It has been synced.
	return publish(file, path)
}

// publish gives a whole file its name, once it is on the disk.
func publish(file scratch.File, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if file.Link(path) == nil {
		return admin.SyncFolderOf(path)
	}
	return admin.CreateBackup(path, func(named *os.File) error {
		_, err := io.Copy(named, io.NewSectionReader(file, 0, math.MaxInt64))
		return err
	})
}
