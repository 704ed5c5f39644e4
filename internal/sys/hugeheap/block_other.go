//go:build !linux

package node

func reserveHeap(int64) heapBlock { return heapBlock{} }

func (heapBlock) populate(int64) {}
