//go:build !linux

package sharers

// Join does nothing on this system.
func Join(string) Seat { return Seat{} }

// Count knows of no others.
func (Seat) Count() int { return 1 }
