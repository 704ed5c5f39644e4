package devcluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

// assignClocks returns each node's clock flags, following Options.Clocks if it is set.
func assignClocks(settings []string, cluster *config.Cluster) ([][]string, error) {
	args := make([][]string, len(cluster.Nodes))
	if len(settings) == 0 {
		for i := range args {
			args[i] = clockArgs(i, cluster.MaxClockOffset)
		}
		return args, nil
	}
	bound := cmp.Or(cluster.MaxClockOffset, maxSkew)
	offsets := make([]time.Duration, len(cluster.Nodes))
	for _, setting := range settings {
		if err := setClocks(offsets, setting, cluster.Nodes, bound); err != nil {
			return nil, fmt.Errorf("--clocks %s: %w", setting, err)
		}
	}
	if spread := slices.Max(offsets) - slices.Min(offsets); spread > bound {
		return nil, fmt.Errorf("--clocks puts two clocks %v apart, and the bound is %v", spread, bound)
	}
	for i, offset := range offsets {
		// Drift would take a clock from where it was put, or out of the bound.
		args[i] = []string{"--clock-offset", offset.String(), "--clock-drift-ppm", "0"}
	}
	return args, nil
}

// setClocks carries out one TARGET=OFFSET.
func setClocks(offsets []time.Duration, setting string, nodes []config.Node, bound time.Duration) error {
	target, text, _ := strings.Cut(setting, "=")
	offset, err := parseOffset(text, bound)
	if err != nil {
		return err
	}
	found := false
	for i, n := range nodes {
		if slices.Contains([]string{"all", n.Name, n.Region}, target) {
			offsets[i] = offset
			found = true
		}
	}
	if !found {
		return fmt.Errorf("no node or region is called %q", target)
	}
	return nil
}

func parseOffset(text string, bound time.Duration) (time.Duration, error) {
	switch text {
	case "ahead":
		return bound / 2, nil
	case "behind":
		return -bound / 2, nil
	}
	offset, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%q is not ahead, behind or a duration such as -10ms", text)
	}
	return offset, nil
}
