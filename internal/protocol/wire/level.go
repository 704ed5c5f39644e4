package wire

// Level is a feature level: it counts the changes to the meaning of the log. See package version (R29).
type Level uint16

// Levels is what the log has settled about feature levels, as of one slot.
type Levels struct {
	Active Level

	// Offers are those of the members' present incarnations that go beyond Active, oldest first.
	Offers []Offer
}

// An Offer says that a process's build has every feature through a level.
type Offer struct {
	Origin Incarnation
	Level  Level
}
