package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestAnInterruptedCommandSaysSo(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	got := complaint(ctx, fmt.Errorf("the import stopped after line 7, and can be run again: %w", ctx.Err()))
	if want := "perch: the import stopped after line 7, and can be run again: interrupted"; got != want {
		t.Errorf("it says %q, want %q", got, want)
	}
}

// It would be written as another prefix, and give rights over other keys.
func TestUserRefusesAPrefixThatIsNotUTF8(t *testing.T) {
	root := newRootCommand()
	root.SetArgs([]string{"user", "game", "--write", "\xff"})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
		t.Errorf("got %v", err)
	}
}

func TestEveryFlagRefusesAnEmptyValue(t *testing.T) {
	run := func(args ...string) error {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		return execute(t.Context(), root, append(args, "--help")) // So that nothing runs if it passes.
	}
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		path := strings.Fields(cmd.CommandPath())[1:]
		cmd.InitDefaultHelpFlag()
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			forms := [][]string{{"--" + flag.Name + "="}}
			if flag.NoOptDefVal == "" {
				forms = append(forms, []string{"--" + flag.Name, ""})
			}
			isRight := cmd.CommandPath() == "perch user" && slices.Contains([]string{"read", "write", "admin"}, flag.Name)
			for _, form := range forms {
				if err := run(slices.Concat(path, form)...); isRight != (err == nil) || err != nil && !strings.Contains(err.Error(), flag.Name+" has an empty value") {
					t.Errorf("%s %q: %v", cmd.CommandPath(), form, err)
				}
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRootCommand())
	if run("edge", "--nodes", "a:1,,b:1") == nil || run("--user", "", "status") == nil {
		t.Error("an empty part of a list, or a flag before its command, has passed")
	}
	if err := run("roster", "unpin", "--all", ""); err != nil {
		t.Errorf("an empty argument is no flag's value: %v", err)
	}
}
