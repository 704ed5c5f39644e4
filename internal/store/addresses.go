package store

import (
	"bytes"
	"encoding/json"
	"maps"

	"github.com/perchdb/perch/internal/wire"
)

// LoggedAddresses returns those of Options.Addresses that the log has given to the same names, in
// this run or an earlier one.
//
// If the log now has another address for such a name, the name was removed and added again, and
// the cluster file is out of date. An address that the log never had is the operator's own choice,
// such as a proxy. The note of them is outside the data, so that it outlasts a repair.
func (s *Store) LoggedAddresses() map[wire.NodeID]string {
	text, _ := readFile(s.folder.fs, s.folder.addressesPath())
	line, _, _ := bytes.Cut(text, []byte("\n"))
	logged := map[wire.NodeID]string{}
	if !bytes.Equal(text, withChecksum(line)) || json.Unmarshal(line, &logged) != nil {
		return map[wire.NodeID]string{} // Without a note, the cluster file is believed.
	}
	maps.DeleteFunc(logged, func(name wire.NodeID, address string) bool { return s.options.Addresses[name] != address })
	return logged
}

// noteAddresses adds a checkpoint's addresses to what LoggedAddresses returns.
func (s *Store) noteAddresses(c *wire.Checkpoint) error {
	if c == nil {
		return nil
	}
	if s.notedAddresses == nil {
		s.notedAddresses = s.LoggedAddresses()
	}
	known := len(s.notedAddresses)
	for _, m := range c.Members {
		if m.Address != "" && m.Address == s.options.Addresses[m.Node] {
			s.notedAddresses[m.Node] = m.Address
		}
	}
	if len(s.notedAddresses) == known {
		return nil
	}
	line, err := json.Marshal(s.notedAddresses)
	if err != nil {
		return err
	}
	return s.folder.writeAt(s.folder.addressesPath(), withChecksum(line))
}

func (f folder) addressesPath() string { return f.fs.PathJoin(f.dir, addressesName) }
