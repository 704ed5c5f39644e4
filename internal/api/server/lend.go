package server

import (
	"cmp"
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/sys/access"
)

// This file has the two commands by which a cache borrows keys (R25). Neither involves the protocol's loop.

var (
	errCursor      = errors.New("ERR invalid cursor: send 32 hexadecimal digits, all zero at first")
	errHits        = errors.New("ERR the number of hits is not an integer or out of range")
	errNotARead    = errors.New("ERR " + sublease.LendCommand + " must be followed by a command that reads keys")
	errLendInMulti = errors.New("ERR " + sublease.LendCommand + " and " + sublease.RenewCommand + " are not allowed inside a transaction")
)

// A borrower remembers the account of a connection's user. It belongs to the receiver.
type borrower struct {
	user    *access.User
	account *lending.Account
}

func (b *borrower) accountOf(l *lending.Lender, user *access.User) *lending.Account {
	if b.account != nil && b.user == user {
		return b.account
	}
	b.user = user
	if user == nil {
		b.account = l.Account("", []string{""})
	} else {
		b.account = l.Account(user.Name, slices.Concat(user.Read, user.Write, user.Admin))
	}
	return b.account
}

// resolveLend takes LEND off a read. From then on it is an ordinary one, with the same rights and order.
func (r *request) resolveLend() error {
	if len(r.args) < 2 {
		return kv.WrongArity(sublease.LendCommand)
	}
	if command := kv.Lookup(r.args[1]); r.once || command == nil || command.Kind != kv.Read {
		return errNotARead
	}
	r.borrows = true
	r.all = r.args[1:]
	return r.resolve()
}

// noteBorrower gives a request the account of the user who sent it. Another may have logged in by its turn.
func (c *conn) noteBorrower(r *request) {
	switch {
	case r.err != nil:
	case c.multi.IsOpen() && !r.tagged:
		r.err = errLendInMulti
	case r.command == nil || r.command.IsLendable():
		r.account = c.borrower.accountOf(c.server.options.Lender, c.user)
	}
}

// appendLoan comes before each look at a read's keys. It is part of that look's reply,
// and so is thrown away with it unless this node's gate answers the read.
func (r *request) appendLoan(out []byte) []byte {
	if loan, lent := r.account.Lend(r.keys); lent {
		return sublease.AppendLoan(out, loan)
	}
	return out
}

// passLoan sends the loan that a held read's reply may begin with, and returns the read's own reply. Only that has the command's kv.Shape.
func (c *conn) passLoan(reply []byte) []byte {
	_, own, _ := sublease.CutLoan(reply)
	c.out = append(c.out, reply[:len(reply)-len(own)]...)
	return own
}

// grantSubLease answers SUBLEASE.
func (c *conn) grantSubLease(r *request) {
	if len(r.args) > 4 {
		c.fail(kv.WrongArity(sublease.RenewCommand))
		return
	}
	cursor, ok := sublease.ParsePosition(r.args[1])
	if !ok {
		c.fail(errCursor)
		return
	}
	hits, ok := resp.ParseInt(r.args[2])
	if !ok || hits < 0 {
		c.fail(errHits)
		return
	}
	grant := r.account.Grant(c.now().Mono, cursor)
	var room [2 << 10]byte
	c.out = resp.AppendBulk(c.out, grant.Append(room[:0]))
	example := r.account.Example
	if len(r.args) == 4 && r.account.NoteHit(r.args[3]) {
		example = func(uint32) []byte { return r.args[3] }
	}
	c.server.options.Reads.NoteHits(&c.dice, hits, example)
}

func (s *Server) lendingFields() []infoField {
	counts := s.options.Lender.Counts(s.options.Backend.Now().Mono)
	return []infoField{
		{"perch_lending", cmp.Or(counts.Refusal, "on")},
		{"perch_lending_users", counts.Users},
		{"perch_lending_bytes", counts.Memory},
		{"perch_lending_rings", counts.Rings},
		{"perch_sublease_requests", counts.Requests},
		{"perch_receipts_withheld", counts.Withheld},
	}
}
