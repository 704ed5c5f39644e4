package admission

// A Bill is what some commands of one user turned out to cost. The applier makes it, so
// that the loop need not look at each command again.
type Bill struct {
	User User
	Work int
	Keys int // how many they name

	// Longest is the most excess work of any one of them.
	Longest int

	debt, load int
}

// Add takes a command that has run.
func (b *Bill) Add(work, size, keys int) {
	excess := Excess(work, size)
	b.Work += work
	b.Keys += keys
	b.Longest = max(b.Longest, excess)
	b.debt += excess
	if work > LongWork {
		b.debt += excess
	}
	b.load += max(work, loadPerByte*size)
}

// Pay charges a bill to its user.
func (s *Accounts) Pay(b *Bill) {
	a := s.of(b.User)
	a.debt += b.debt
	a.recent += float64(b.load)
}

// Charge is Pay for one command.
func (s *Accounts) Charge(user User, work, size int) {
	b := Bill{User: user}
	b.Add(work, size, 0)
	s.Pay(&b)
}

// ChargeWait takes the time for which a user's command has waited for the disk, as work.
func (s *Accounts) ChargeWait(user User, work int) {
	a := s.of(user)
	a.debt = max(a.debt+work, 0)
	a.recent = max(a.recent+float64(work), 0)
}
