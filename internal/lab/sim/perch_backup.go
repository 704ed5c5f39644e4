package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/config"
)

// backupFile is a backup on the operator's machine.
type backupFile struct {
	header backup.Header
	steps  []*machine.Save // as on a Disk
}

// Backup takes a backup of what the node has saved, for perch restore to find at path.
func (n *Node) Backup(path string) {
	w := n.world
	if w.operators.backups == nil {
		w.operators.backups = map[string]*backupFile{}
	}
	header := backup.Header{Cluster: clusterName, Node: n.String(), Taken: time.Unix(0, int64(epoch+w.now)).UTC(), Slot: n.disk.checkpointSlot()}
	w.operators.backups[path] = &backupFile{header, slices.Clone(n.disk.steps)}
}

func (l operatorLink) CheckBackup(_ context.Context, path string) (*backup.Reader, error) {
	file := l.world.operators.backups[path]
	if file == nil {
		return nil, fmt.Errorf("there is no backup %s", path)
	}
	return &backup.Reader{Header: file.header}, nil
}

func (l operatorLink) Stage(_ context.Context, path string, nodes []config.Node, order []byte) error {
	file := l.world.operators.backups[path]
	errs := make([]error, len(nodes))
	l.Together(len(nodes), func(i int) {
		errs[i] = l.call(nodes[i], verbStage, orderTimeout, func(p *process, answer func(error)) {
			answer(p.store.stageBackup(file, order))
		})
	})
	return errors.Join(errs...)
}

// stageBackup stands in for the node's StageBackup.
func (s *store) stageBackup(file *backupFile, order []byte) error {
	p := s.process
	first, err := admin.ParseStaging(adminNode{process: p}, order, file.header)
	if err != nil {
		return err
	}
	if p.replica.Status().Cluster != 0 {
		return errors.New("this node already belongs to a cluster")
	}
	first.Slot = file.header.Slot
	s.backup = &Disk{steps: append(slices.Clone(file.steps), &machine.Save{Checkpoint: &first})}
	return nil
}

// startFromBackup stands in for the node's StartFromBackup.
func (s *store) startFromBackup(cluster uint64) error {
	r := s.process.replica
	if r.Status().Cluster == cluster {
		return nil
	}
	staged := s.backup
	if staged == nil || staged.checkpoint().Cluster != cluster {
		return errors.New("this node does not have the backup")
	}
	s.backup = nil
	if len(s.queue) > 0 {
		s.finish(s.queue[len(s.queue)-1].ID)
	}
	return r.FoundFrom(staged.checkpoint(), func() error {
		s.disk.steps = staged.steps
		s.disk.trim()
		s.Install(s.disk.state())
		return nil
	})
}
