package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

func newUserCommand() *cobra.Command {
	var user access.User
	cmd := &cobra.Command{
		Use:   "user NAME",
		Short: "Print a [[user]] table for the cluster file, with a new password",
		Long: `Print a [[user]] table for the cluster file. It holds only a hash of the password,
which is drawn at random and shown once, on standard error. Each right includes
the lesser ones, and the empty prefix stands for all keys. A node takes up
a changed file on SIGHUP.

To change a password with no outage, put the line that --second-password prints
into the user's table. Once all clients have the new password, make that line
the user's password_hash.`,
		Example: `  perch user root --admin "" >> cluster.toml
  perch user game --write ent: --write match: --read ban: >> cluster.toml
  perch user prometheus --monitor >> cluster.toml`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&user.Read, "read", nil, "a key `prefix` that the user may read; may be repeated")
	flags.StringArrayVar(&user.Write, "write", nil, "a key `prefix` that the user may write; may be repeated")
	flags.StringArrayVar(&user.Admin, "admin", nil, "a key `prefix` that the user may administer; may be repeated")
	for _, right := range []string{"read", "write", "admin"} {
		cobra.CheckErr(flags.SetAnnotation(right, emptyMeansAllKeys, nil))
	}
	// For when to use it, see access.User.Monitor.
	flags.BoolVar(&user.Monitor, "monitor", false, "let the user see the status and the metrics")
	// --password-stdin lets you choose the password; there is no gain to measure. It is off because guesses are cheap,
	// so passwords are drawn at random (journal/security.md). Pass it if you already have a random one.
	own := flags.Bool("password-stdin", false, "read the password from standard input instead")
	// --second-password lets a password change while no login fails. It is off because it makes no new user. Pass it
	// to begin such a change. See journal/live-changes.md.
	second := flags.Bool("second-password", false, "print only a line that gives an existing user a second password")
	for _, right := range []string{"read", "write", "admin", "monitor"} {
		cmd.MarkFlagsMutuallyExclusive("second-password", right)
	}
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		user.Name = args[0]
		if err := config.CheckName("name", user.Name); err != nil {
			return err
		}
		for _, prefix := range slices.Concat(user.Read, user.Write, user.Admin) {
			if !utf8.ValidString(prefix) {
				return fmt.Errorf("the cluster file cannot hold the prefix %q, which is not UTF-8", prefix)
			}
		}
		var password string
		if *own {
			user.PasswordHash, err = hashOwnPassword(cmd.InOrStdin())
		} else {
			password, user.PasswordHash, err = access.DrawPassword()
		}
		if err != nil {
			return err
		}
		if !*own {
			cmd.PrintErrf("The password of %s is %s\n", user.Name, password)
		}
		if *second {
			return announce(cmd, nil, "second_password_hash = '%s' # of %s", user.PasswordHash, user.Name)
		}
		table, err := toml.Marshal(map[string][]access.User{"user": {user}})
		return announce(cmd, err, "\n%s", strings.TrimSpace(string(table)))
	}
	return cmd
}

func hashOwnPassword(in io.Reader) (string, error) {
	text, err := io.ReadAll(io.LimitReader(in, 4<<10))
	if err != nil {
		return "", err
	}
	return access.HashPassword(strings.TrimRight(string(text), "\r\n"))
}
