package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/wan"
)

const linksHelp = `LINKS is "all" (between regions), a TARGET (to and from it), A/B (between two
targets) or A:B (from one to the other only). Each fault of LINKS is a flag too,
which holds from the start: --lose 0.1%, --lose sae=5%, --blackout use/apn,
--narrow all=15Mbit,50ms, --block-udp use:apn.`

// declareNetwork adds the flags for the network of a cluster that cmd starts, and returns their names.
func declareNetwork(cmd *cobra.Command, opts *devcluster.Options) (names []string) {
	flags := cmd.Flags()
	flags.StringVar((*string)(&opts.Network), "network", "",
		"emulate distance with packets (Linux) or proxies (default: packets if any are lost or late from the start)")
	for _, d := range devFaults {
		args, isOfLinks := strings.CutPrefix(d.args, "LINKS")
		if !isOfLinks {
			continue
		}
		var required []string
		for _, arg := range strings.Fields(args) {
			if !strings.Contains(arg, "=") {
				required = append(required, arg)
			}
		}
		form := "LINKS"
		if len(required) > 0 {
			form = "[LINKS=]" + strings.Join(required, ",")
		}
		flags.Func(string(d.kind), "from the start, as perch dev "+string(d.kind)+" does: `"+form+"`", func(value string) error {
			if len(required) > 0 && !strings.Contains(value, "=") {
				value = "all=" + value
			}
			f, err := d.parse(strings.FieldsFunc(value, func(r rune) bool { return r == '=' || r == ',' }))
			opts.Impairments = append(opts.Impairments, f)
			return err
		})
		names = append(names, string(d.kind))
	}
	return append(names, "network")
}

// startCluster starts a cluster on this machine, and says so if its network is a lesser one.
func startCluster(cmd *cobra.Command, opts devcluster.Options) (*devcluster.Cluster, error) {
	if opts.Mode() == wan.Auto {
		if err := wan.CheckPackets(); err != nil {
			cmd.PrintErrf("Using proxies, through which TCP sees neither distance nor loss, since %v.\n", err)
		}
	}
	return devcluster.Start(cmd.Context(), opts)
}
