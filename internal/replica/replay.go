package replica

import "github.com/perchdb/perch/internal/wire"

// replayBytes is about how much Replay carries out between two saves.
const replayBytes = 4 << 20

// Replay carries out the whole log of a stopped node, and passes the results to save.
//
// A disk does not record which of its last entries were chosen. Replay takes them all, as a
// new leader would that heard from this node alone. So it finds every chosen write that the
// node held, and perhaps some whose clients never got an answer.
func Replay(boot Boot, machine Machine, save func(*Save) error) error {
	state := newLedger(boot.Checkpoint)
	var mutations []Mutation
	unsaved := 0
	for i := range boot.Entries {
		e := &boot.Entries[i]
		if state.apply(&e.Write) && e.Command != nil {
			op := machine.Parse(e.Command)
			op.Order(e.Slot)
			for op.NeedsDisk(false) {
				op.Load()
			}
			op.Run(false)
			mutations = op.Settle(mutations)
			unsaved += op.Memory() + e.Size()
		}
		if unsaved < replayBytes && i < len(boot.Entries)-1 {
			continue
		}
		if err := save(&Save{Checkpoint: state.checkpoint(boot.Checkpoint.Cluster, wire.Ballot{}), Mutations: mutations}); err != nil {
			return err
		}
		mutations = nil
		unsaved = 0
	}
	return nil
}
