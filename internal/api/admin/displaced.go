package admin

import "fmt"

// displacedWarnings names the nodes that list writes which a recovery has pushed out of their logs.
func (s *Survey) displacedWarnings() (warnings []string) {
	for _, n := range s.Nodes {
		if n.Displaced > 0 {
			warnings = append(warnings, fmt.Sprintf("a recovery has displaced writes from the log of %s, which lists %d in data/DISPLACED. "+
				"If any disk was old, they may have been acknowledged. Repeat those that you need, and then remove the file and restart the node", n.Name, n.Displaced))
		}
	}
	return warnings
}
