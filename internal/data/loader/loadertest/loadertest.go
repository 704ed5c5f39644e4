// Package loadertest helps tests to give loaders a disk.
package loadertest

import "github.com/perchdb/perch/internal/machine"

// Blocking is the summons of a disk that can only be waited for.
type Blocking struct{}

// NewSummons makes a loader.Summoner of a loader.Source that embeds Blocking.
func (b Blocking) NewSummons() machine.Summons { return b }

// Ask finds every key Away.
func (Blocking) Ask([]byte, uint64) machine.Whereabouts { return machine.Away }

// Start does nothing.
func (Blocking) Start() {}

// Wait does nothing.
func (Blocking) Wait() {}

// Reset does nothing.
func (Blocking) Reset() {}

// Close does nothing.
func (Blocking) Close() {}
