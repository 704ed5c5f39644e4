package main

import (
	"slices"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/wan"
)

func networkOf(t *testing.T, geography string, args ...string) (devcluster.Options, error) {
	g, err := geo.Load(geography)
	if err != nil {
		t.Fatal(err)
	}
	opts := devcluster.Options{Geography: g}
	cmd := new(cobra.Command)
	declareNetwork(cmd, &opts)
	err = cmd.ParseFlags(args)
	return opts, err
}

func TestFlagsNameFaultsOfLinks(t *testing.T) {
	opts, err := networkOf(t, "kestrel", "--lose", "sae=5%", "--narrow", "15Mbit,50ms", "--block-udp", "use:apn")
	want := []devcluster.Fault{
		{Kind: devcluster.Lose, Target: "sae", Factor: 0.05},
		{Kind: devcluster.Narrow, Target: "all", Factor: 15e6, Length: 50 * time.Millisecond},
		{Kind: devcluster.BlockUDP, Target: "use:apn"},
	}
	if err != nil || !slices.Equal(opts.Impairments, want) {
		t.Errorf("got %+v, %v", opts.Impairments, err)
	}
	if _, err := networkOf(t, "kestrel", "--narrow", "15MB"); err == nil {
		t.Error("a rate in bytes was taken for one in bits")
	}
}

func TestPacketsAreEmulatedOnlyWhereTheyAreNeeded(t *testing.T) {
	for _, tc := range []struct {
		geography string
		args      []string
		want      wan.Mode
	}{
		{"kestrel", nil, wan.Proxies},
		{"kestrel", []string{"--lose", "1%"}, wan.Auto},
		{"kestrel", []string{"--network", "packets"}, wan.Packets},
		{"rough", nil, wan.Auto},
		{"rough", []string{"--network", "proxies"}, wan.Proxies},
	} {
		if opts, err := networkOf(t, tc.geography, tc.args...); err != nil || opts.Mode() != tc.want {
			t.Errorf("%+v: got %s, %v", tc, opts.Mode(), err)
		}
	}
}
