package server

import (
	"bytes"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/access"
)

// permitFencedSteps lets a user who may write anything use its own spare keys too.
func (c *conn) permitFencedSteps(args, keys [][]byte) error {
	if step := kv.FencedScript(args); step != nil {
		return c.permitScript(kv.Lookup(step[0]), step)
	}
	for i, key := range keys {
		err := c.permitKeys(access.Write, keys[i:i+1])
		if err == nil {
			continue
		}
		if !c.user.MayWriteSome() || !bytes.HasPrefix(key, []byte(kv.SparePrefix(c.user.Name))) {
			return err
		}
	}
	return nil
}
