package kv

import "bytes"

func smisMember(c *call, s collection) error {
	return c.replyFound(s, func(_ []byte, found bool) error { return c.replyBool(found) })
}

func smembers(c *call, s collection) error {
	c.out = c.version.AppendSet(c.out, c.count(s))
	return c.appendAll(s, namesOnly)
}

func sadd(c *call, s collection) error {
	added := c.put(&s, c.args[2:])
	return c.saveCounted(s, added, eventSadd)
}

func smove(c *call) error {
	source, err := c.keptCollection(0, typeSet)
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
	var added bool
	if target.trees == nil {
		added = c.putAll(&target, member) > 0
	} else {
		added = c.put(&target, c.args[3:]) > 0
	}
	if added && c.isOfEarlierRelease() { // It saved the target first, and nodes compare the order of their changes.
		if err := c.saveRaising(target, eventSadd); err != nil {
			return err
		}
		added = false
	}
	if source.trees == nil {
		c.merge(&source, member, difference)
	} else {
		c.take(&source, c.args[3:])
	}
	if err := c.saveCounted(source, 1, eventSrem); err != nil || !added {
		return err
	}
	return c.saveRaising(target, eventSadd)
}

// combine makes a command that merges its keys' sets into the first.
func combine(rule mergeRule) func(*call) error {
	ofAnySize := combining(typeSet, rule, replied, nil)
	return func(c *call) error {
		var result collection
		members := 0
		for i := range c.keys {
			s, err := c.keptCollection(i, typeSet)
			if err != nil {
				return err
			}
			if s.trees != nil {
				return ofAnySize(c)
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
