//go:build !linux

package hugeheap

// Reserve does nothing here.
func Reserve(int64) Block { return Block{} }

func (Block) populate(int64) {}
