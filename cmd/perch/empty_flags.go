package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// emptyMeansAllKeys annotates a flag that has no other way to say so.
const emptyMeansAllKeys = "perch_empty_means_all_keys"

// refuseEmptyFlags keeps a script's unset variable from passing for a flag that was left out. So no command need tell the two apart.
// It goes by the words as they were given, and leaves any other mistake in them to cobra.
func refuseEmptyFlags(root *cobra.Command, args []string) (refusal error) {
	cmd, args, err := root.Find(args)
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	cmd.InitDefaultHelpFlag() // This also gives it its parents' flags.
	_ = cmd.Flags().ParseAll(args, func(flag *pflag.Flag, value string) error {
		isEmpty := value == "" || flag.Value.Type() == "stringSlice" && slices.Contains(strings.Split(value, ","), "")
		if _, mayBe := flag.Annotations[emptyMeansAllKeys]; isEmpty && !mayBe {
			refusal = fmt.Errorf("--%s has an empty value, as from a variable that is not set: give it one, or leave the flag out", flag.Name)
		}
		return refusal
	})
	return refusal
}
