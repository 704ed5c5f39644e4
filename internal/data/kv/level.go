package kv

import (
	"fmt"

	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The machine has its own copy of the cluster's feature level (R29), which a command sets. So a feature
// starts at the same command on every node, and again whenever the log is replayed.
//
//	formLevel | level:64
const formLevel byte = 0x7e

// recordLevel is numbered by the level. The highest counts.
const recordLevel byte = 'V'

// commandLevels gives the feature level that has added a command. Any other command is of level 0.
var commandLevels = map[string]wire.Level{
	execFencedName: version.Mended, forfeitName: version.Revised, xgroupName: version.Effects, "XINFO": version.Effects,
	fenceWatchName:        version.FenceWatches,
	putback.SettleCommand: version.HeldPops,
}

// Level returns the feature level of the next command to run. Any goroutine may call it.
func (m *Machine) Level() wire.Level { return wire.Level(m.scripts.level.Load()) }

// isMended reports whether the next command runs by the rules of version.Mended. Any goroutine may call it.
func (m *Machine) isMended() bool { return m.Level() >= version.Mended }

func (c *call) isMended() bool { return wire.Level(c.scripts.level.Load()) >= version.Mended }

// isRevised is isMended for version.Revised.
func (m *Machine) isRevised() bool { return m.Level() >= version.Revised }

func (c *call) isRevised() bool { return wire.Level(c.scripts.level.Load()) >= version.Revised }

// closesTime is isMended for version.ClosedTime.
func (s *scripts) closesTime() bool { return wire.Level(s.level.Load()) >= version.ClosedTime }

// LevelCommand returns the command that brings the machine to a level, or nil if it is there. Any goroutine may call it.
func (m *Machine) LevelCommand(level wire.Level) []byte {
	if level <= m.Level() {
		return nil
	}
	return appendNumber(nil, formLevel, uint64(level))
}

// CheckLevel refuses a command that is not switched on yet. Such a command must stay out of the log, since
// older builds would not run it. Any goroutine may call it.
func (m *Machine) CheckLevel(command *Command, args [][]byte) error {
	if version.Build.Newest == 0 {
		return nil
	}
	if command.IsExecFenced() && !m.isRevised() { // Builds of version.Mended lack some of its steps.
		return command.needsLevel(version.Revised)
	}
	if command.IsExecFenced() && m.Level() < version.FenceWatches && command.RunsScript(args) {
		return command.needsLevel(version.FenceWatches)
	}
	return command.checkLevel(m.Level())
}

func (c *Command) checkLevel(level wire.Level) error {
	if c.existsAt(level) {
		return nil
	}
	return c.needsLevel(commandLevels[c.Name])
}

func (c *Command) needsLevel(level wire.Level) error {
	return fmt.Errorf("ERR unknown command '%s': it needs feature level %d, which `perch upgrade` switches on", c.Name, level)
}

func (c *Command) existsAt(level wire.Level) bool {
	return level >= version.Build.Newest || level >= commandLevels[c.Name]
}

func (m *Machine) loadLevel() { m.setLevel(savedLevel(m.state)) }

func savedLevel(state machine.Scanner) (level wire.Level) {
	scanRecords(state, recordLevel, 0, func(n uint64, _ []byte) bool {
		level = wire.Level(n)
		return true
	})
	return level
}

func (m *Machine) setLevel(level wire.Level) {
	m.scripts.level.Store(uint32(level))
	m.scripts.clock.isSteady.Store(m.isRevised())
}

type levelOp struct {
	inert
	machine *Machine
	level   wire.Level
}

func (o levelOp) Settle(changes []machine.Mutation) []machine.Mutation {
	m := o.machine
	if o.level <= m.Level() {
		return changes
	}
	m.setLevel(o.level)
	return append(changes, m.record(recordLevel, uint64(o.level), []byte{1}))
}
