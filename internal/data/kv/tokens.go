package kv

import (
	"encoding/binary"

	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file joins package dedup to the saved state and to batches. What that calls a slot is a command's number.

// TokenRoom says where a machine may keep tokens.
type TokenRoom = dedup.Room

// saveRetries appends one record for all the ONCE writes since the last call.
func (m *Machine) saveRetries(changes []machine.Mutation) []machine.Mutation {
	last, record := m.retries.TakeRecord()
	if len(record) == 0 {
		return changes
	}
	return append(changes, m.record(recordRetries, uint64(last), append(m.spare.take(len(record)), record...)))
}

// loadRetries comes after loadTicks, which gives the limits.
func (m *Machine) loadRetries(limits dedup.Limits) {
	m.horizon = 0
	scanRecords(m.state, recordHorizon, 0, func(_ uint64, value []byte) bool {
		m.horizon = wire.Slot(binary.BigEndian.Uint64(value))
		return false
	})
	if m.retries != nil {
		m.retries.Close()
		m.retries = nil // so that the memory need not hold both
	}
	saved := newSavedRetries(m.state, m.horizon)
	past := dedup.Past{Saved: saved.scan, Horizon: m.horizon, TickAt: m.ticks.at, Tick: m.ticks.now, Limits: limits}
	m.retries = dedup.Load(past, m.tokenRoom)
}

// forgetThrough moves the horizon.
func (m *Machine) forgetThrough(horizon wire.Slot, changes []machine.Mutation) []machine.Mutation {
	if horizon <= m.horizon {
		return changes
	}
	from, to := uint64(m.horizon)+1, uint64(horizon)+1
	m.horizon = horizon
	m.retries.ForgetTokens(horizon)
	return append(changes,
		dropRecords(recordRetries, from, to),
		dropRecords(recordRetry, from, to),
		dropRecords(recordToken, from, to),
		dropRecords(recordWatch, from, to),
		m.record(recordHorizon, 0, binary.BigEndian.AppendUint64(nil, uint64(horizon))))
}

// hasToken reports whether the op is a ONCE write outside any session.
func (o *op) hasToken() bool { return o.once() && o.retry.form != formOnceSession }

func (o *op) fingerprint() dedup.Fingerprint {
	if known := o.retry.fingerprint; known != nil {
		return *known
	}
	return dedup.FingerprintOf(dedup.Owner(o.retry.owner), o.token)
}

// batchTokens has the fingerprints of a batch's tokens, from its receipt until they run. Each
// misses the processor's cache in the index. Asked for ahead, that memory comes while earlier commands run.
type batchTokens struct {
	all  []dedup.Fingerprint
	next int
}

// add takes each token on receipt.
func (b *batchTokens) add(owner Owner, token []byte, commands int) {
	if b.all == nil {
		b.all = make([]dedup.Fingerprint, 0, commands)
	}
	b.all = append(b.all, dedup.FingerprintOf(dedup.Owner(owner), token))
}

// take returns the same tokens again, each just before it runs.
func (b *batchTokens) take(retries *dedup.Store) *dedup.Fingerprint {
	if later := b.next + dedup.WarmTogether/4; later%dedup.WarmTogether == 0 && later < len(b.all) {
		retries.Warm(b.all[later:])
	}
	b.next++
	return &b.all[b.next-1]
}
