package store

import "bytes"

// CountDisplaced reads how many writes the folder lists as displaced. A file that cannot be read counts as empty.
func (s *Store) CountDisplaced() int {
	lines, _ := s.folder.read(displacedName)
	return bytes.Count(lines, []byte("\n"))
}
