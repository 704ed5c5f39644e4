package node

import (
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault/bucket"
	"github.com/perchdb/perch/internal/vault/keeper"
)

// A preparation is all of a start that touches no port and no data. Beyond it, only those can keep a node from starting.
type preparation struct {
	self    config.Node
	files   int
	bound   int64
	certs   *certs.Node  // nil without TLS
	backups *keeper.Plan // nil without [backup]
}

func prepare(opts Options) (p preparation, err error) {
	if p.self, err = opts.Cluster.Node(opts.Name); err != nil {
		return p, err
	}
	if p.files = maxFiles(); p.files < minFiles {
		return p, fmt.Errorf("the limit on open files is %d, and a node needs at least %d: raise it to 65536 with ulimit -n or LimitNOFILE", p.files, minFiles)
	}
	if p.bound, err = chooseBound(opts.Memory, machineMemory()); err != nil {
		return p, err
	}
	if p.certs, err = certs.Load(opts.Cluster, opts.Name); err != nil {
		return p, err
	}
	p.backups, err = keeper.NewPlan(opts.Cluster.Backup)
	return p, err
}

// Check fails as Run would in this process's environment, unless that is for a port or for the data. The node may be running.
func Check(opts Options) error {
	_, err := prepare(opts)
	return err
}

// CheckFile is the part of Check that is the same for every node, on any machine.
func CheckFile(file *config.Cluster) error {
	if _, err := keeper.NewPlan(file.Backup); !errors.Is(err, bucket.ErrNoKeys) {
		return err
	}
	return nil
}
