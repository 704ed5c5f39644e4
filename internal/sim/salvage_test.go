package sim

import (
	"testing"

	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/replica"
)

// salvage returns the data that perch backup folder would find on some disks.
func (w *World) salvage(disks ...*Disk) (keys map[string]bool) {
	var boots []replica.Boot
	for _, d := range disks {
		boots = append(boots, d.boot())
	}
	latest, boot, err := replica.Merge(boots)
	if err != nil {
		w.Failf("no progress: %v", err)
	}
	state := disks[latest].state()
	err = replica.Replay(boot, kv.NewMachine(state), func(save *replica.Save) error {
		state.Apply(save.Mutations)
		return nil
	})
	if err != nil {
		w.Failf("no progress: %v", err)
	}
	keys = map[string]bool{}
	state.Scan(replica.Data, nil, nil, func(key, _ []byte) bool {
		keys[string(key)] = true
		return true
	})
	return keys
}

// A leader that is cut off goes on taking writes, and so ends with the longest log.
func TestSalvageKeepsWhatTheShorterLogAcknowledged(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		deposed, others := w.cast()
		reader := others[2]
		deposed.Links().Cut(Drop)
		for range 30 {
			deposed.send("SET", "unchosen", w.unique())
		}
		w.awaitNewLeader(deposed).set("acknowledged", "v")
		w.Run(100 * ms)
		reader.cutPower() // It has the write only in its log.
		long, short := deposed.CopyDisk(), reader.CopyDisk()
		if long.last() <= short.last() || w.salvage(long)["acknowledged"] {
			w.Failf("the script has missed its case")
		}
		if !w.salvage(long, short)["acknowledged"] || !w.salvage(short, long)["acknowledged"] {
			w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
		}
	})
}
