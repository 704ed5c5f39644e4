package script

import "sync"

// maxCompiledBytes holds a few hundred of the largest scripts that real libraries have.
const maxCompiledBytes = 64 << 20

// A Cache saves compiling a source again. Any goroutine may use it.
//
// It belongs to one node, and no result depends on what it holds. That is why it goes by the source
// itself: two sources can be made to have one SHA, and nodes would then run different code.
type Cache struct {
	bySource sync.Map

	mu      sync.Mutex
	sources []string // oldest first
	bytes   int
}

// Find returns a source's code if it is compiled already, or nil.
func (c *Cache) Find(source string) *Script {
	found, _ := c.bySource.Load(source)
	script, _ := found.(*Script)
	return script
}

// Compile is the package's Compile, unless that has been done.
func (c *Cache) Compile(source string) (*Script, error) {
	if script := c.Find(source); script != nil {
		return script, nil
	}
	script, err := Compile(source)
	if err != nil {
		return nil, err
	}
	c.add(source, script)
	return script, nil
}

func (c *Cache) add(source string, script *Script) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, raced := c.bySource.LoadOrStore(source, script); raced {
		return
	}
	c.sources = append(c.sources, source)
	c.bytes += script.size
	for c.bytes > maxCompiledBytes {
		oldest, _ := c.bySource.LoadAndDelete(c.sources[0])
		c.bytes -= oldest.(*Script).size
		c.sources[0] = ""
		c.sources = c.sources[1:]
	}
}
