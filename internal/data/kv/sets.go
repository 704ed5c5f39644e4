package kv

import "bytes"

func smisMember(c *call, s collection) error {
	return c.replyFound(s, func(_ []byte, found bool) error { return c.replyBool(found) })
}

func smembers(c *call, s collection) error {
	c.out = c.version.AppendSet(c.out, c.count(s))
	return c.replyItems(s)
}

func sadd(c *call, s collection) error {
	added := c.put(&s, c.collect(typeSet, c.args[2:]))
	return c.saveCounted(s, added, eventSadd)
}

// keptSet loads a set that outlives later loads.
func (c *call) keptSet(i int) (collection, error) {
	s, err := c.collection(i, typeSet)
	c.scratch = nil
	return s, err
}

func smove(c *call) error {
	source, err := c.keptSet(0)
	if err != nil {
		return err
	}
	target, err := c.collection(1, typeSet)
	if err != nil && source.old.exists() {
		return err
	}
	if _, found := c.find(source, c.args[3]); !found || bytes.Equal(c.keys[0], c.keys[1]) {
		return c.replyBool(found)
	}
	member := c.collect(typeSet, c.args[3:])
	added := c.put(&target, member) > 0
	if added {
		if err := c.save(target); err != nil { // first, since only it can fail
			return err
		}
	}
	removed := c.merge(&source, member, difference)
	err = c.saveCounted(source, removed, eventSrem)
	if added {
		c.raise(1, eventSadd)
	}
	return err
}

// combine makes a command that merges its keys' sets into the first.
func combine(rule mergeRule) func(*call) error {
	return func(c *call) error {
		var result collection
		members := 0
		for i := range c.keys {
			s, err := c.keptSet(i)
			if err != nil {
				return err
			}
			if i == 0 {
				result = s
				members = c.count(s)
			} else {
				shared := c.merge(&result, s, rule)
				members = rule.size(members, c.count(s), shared)
			}
			c.handled += members
			if err := c.withinLimits(); err != nil {
				return err
			}
		}
		if err := smembers(c, result); err != nil {
			return err
		}
		return c.withinLimits()
	}
}

// size returns how many items a merge leaves.
func (rule mergeRule) size(first, second, shared int) (n int) {
	if rule.onlyFirst {
		n += first - shared
	}
	if rule.shared {
		n += shared
	}
	if rule.onlySecond {
		n += second - shared
	}
	return n
}
