package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return announce(cmd, nil, "perch %s (%v, peer format %d, disk format %d, backup format %d, %s, %s/%s)",
				version.Name(), version.Build, transport.Version, store.Format, backup.Format, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
