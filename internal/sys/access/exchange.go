package access

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/proof"
)

// An Exchange is one connection's login by proof: see package proof. The zero value awaits the first step.
type Exchange struct {
	next     proof.Step // empty for the first
	verifier *proof.Verifier
	passes   []*Pass // the user's, as of the first step
}

// A Caller is the connection that an Exchange runs on.
type Caller struct {
	Address string
	TLS     *tls.ConnectionState // nil without TLS, where no proof is taken
}

// Take answers a step, and returns a Pass with the last. A failure takes as long as a wrong password, and ends the exchange.
func (e *Exchange) Take(ctx context.Context, all *Users, from Caller, step proof.Step, message string) (reply string, pass *Pass, err error) {
	before := *e
	*e = Exchange{}
	switch {
	case from.TLS == nil:
	case step == proof.First && before.next == "":
		if reply, err = e.begin(all, from.TLS, message); err == nil {
			return reply, nil, nil
		}
	case step == proof.Final && before.next == step:
		i, reply, err := before.verifier.End(message)
		if err != nil || before.passes[i].User() == nil {
			break
		}
		if before.passes[i].parsed.IsOld() { // Whoever can read the cluster file could have made this proof.
			*e = Exchange{next: proof.Password, verifier: before.verifier}
			return reply, nil, nil
		}
		return reply, before.passes[i], nil
	case step == proof.Password && before.next == step:
		if pass = all.find(ctx, from.Address, before.verifier.User(), message); pass != nil {
			return "OK", pass, nil
		}
	}
	clock.Sleep(ctx, refusalTime)
	return "", nil, proof.ErrWrong
}

func (e *Exchange) begin(all *Users, state *tls.ConnectionState, message string) (reply string, err error) {
	e.verifier, reply, err = proof.Begin(state, message, func(name string) (hashes []proof.Hash) {
		accounts := all.accounts()
		decoy := accounts[slices.Min(slices.Collect(maps.Keys(accounts)))].passes[0].parsed.Decoy(name)
		e.passes = accounts[name].passes
		if len(e.passes) == 0 {
			return []proof.Hash{decoy}
		}
		for _, pass := range e.passes {
			hashes = append(hashes, pass.parsed)
		}
		return hashes
	})
	if err == nil {
		e.next = proof.Final
	}
	return reply, err
}
