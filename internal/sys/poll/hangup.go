package poll

// HasHungUp is Lender.HasHungUp for a lender that may be nil.
func HasHungUp(lender Lender) bool { return lender != nil && lender.HasHungUp() }
