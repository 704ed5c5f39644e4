//go:build !linux

package wan

import (
	"context"
	"errors"
	"os/exec"
	"time"

	"github.com/perchdb/perch/internal/lab/trap"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// CheckPackets says why this system cannot emulate packets.
func CheckPackets() error { return errors.New("this system cannot emulate packets: that takes Linux") }

func (n *Network) startPump(context.Context, []config.Node) error { return CheckPackets() }

// A Machine is a node's place on a network of Packets. There is never one here.
type Machine struct{}

// Traps returns none.
func (*Machine) Traps() trap.Handlers { return nil }

// Start fails.
func (*Machine) Start(*exec.Cmd, func() error) error { return CheckPackets() }

// An alarm wakes one goroutine at precise moments. Here Go's own timers do
// that, since kqueue counts nanoseconds.
type alarm struct{ ctx context.Context }

func newAlarm(ctx context.Context) (*alarm, error) { return &alarm{ctx}, nil }

func (a *alarm) sleepUntil(t time.Time) bool { return clock.Sleep(a.ctx, time.Until(t)) }
