package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
)

const (
	daemonSource = "daemon"

	// defaultClockDaemon is where chronyd takes commands unless it is told otherwise.
	defaultClockDaemon = "127.0.0.1:323"
)

// DaemonAddress returns where a node finds its machine's chronyd.
func (c *Cluster) DaemonAddress(n Node) string {
	return cmp.Or(n.ClockDaemon, c.ClockDaemon, defaultClockDaemon)
}

func (f *clusterFile) parseClockSource(c *Cluster) error {
	c.UsesDaemon = f.ClockSource == daemonSource
	c.ClockDaemon = f.ClockDaemon
	if f.ClockSource != "" && !c.UsesDaemon {
		return fmt.Errorf(`clock_source is %q: give "daemon", or leave it out`, f.ClockSource)
	}
	return nil
}

func (c *Cluster) checkClocks() error {
	if c.UsesDaemon && c.MaxClockOffset != 0 {
		return errors.New("clock_source takes the place of max_clock_offset: remove one of them")
	}
	for _, n := range c.Nodes {
		// Another machine's daemon would answer too, about another clock.
		text := c.DaemonAddress(n)
		address, err := netip.ParseAddrPort(text)
		if err != nil || !address.Addr().IsLoopback() {
			return fmt.Errorf("clock_daemon is %q: give the loopback address of this machine's chronyd, such as %q", text, defaultClockDaemon)
		}
	}
	return nil
}
