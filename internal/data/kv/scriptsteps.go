package kv

import (
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
)

// This file has what an op's EVALs and SCRIPTs do with the scriptCache.
//
// A write previews the cache before it runs, and changes it only afterwards. So one that is a repeat, or that a watch or a
// limit stops, neither loads nor flushes. A read changes the cache in Order, since only its origin runs it. So does
// any command below version.Mended.

// A cacheResult is what one EVAL or SCRIPT of an op took from the cache.
type cacheResult struct {
	source string
	found  bool
	exist  []bool // for SCRIPT EXISTS
}

// A cacheAccess is the cache as an op's steps meet it.
type cacheAccess interface {
	has(sha []byte) bool
	use(sha []byte) cacheResult
	add(source []byte, shelf shelfName) (_ cacheResult, isNew bool)
	flush()
}

// orderScripts is Order for an op that has an EVAL or a SCRIPT.
func (o *op) orderScripts() {
	var cache cacheAccess = cacheChange{&o.machine.scripts.cache}
	if o.previewsCache() || o.meter == formHidingRead { // The second has no room to save a source.
		cache = &cachePreview{cache: &o.machine.scripts.cache}
	}
	for command, step := range o.steps() {
		if !command.IsEvalOrScript() {
			continue
		}
		result, isNew := o.meetCache(cache, command, step)
		if isNew { // Its origin has compiled it already, and must count it too.
			o.compiling += compileWork(len(result.source))
		}
		o.cacheResults = append(o.cacheResults, result)
	}
}

func (o *op) previewsCache() bool { return o.command.Kind == Write && o.machine.isMended() }

// changeCache follows the run of an op that has an EVAL or a SCRIPT. As in Redis, a lone EVAL that fails leaves its source.
func (o *op) changeCache(reply []byte) {
	if hadNoEffect := reply[0] == '-' && !o.command.IsEval(); hadNoEffect || !o.previewsCache() {
		return
	}
	for command, step := range o.steps() {
		if command.IsEvalOrScript() {
			o.meetCache(cacheChange{&o.machine.scripts.cache}, command, step)
		}
	}
}

func (o *op) nextCacheResult() cacheResult {
	o.cacheResultsUsed++
	return o.cacheResults[o.cacheResultsUsed-1]
}

func (o *op) meetCache(cache cacheAccess, command *Command, args [][]byte) (result cacheResult, isNew bool) {
	switch {
	case command.takesSHA():
		result = cache.use(args[1])
	case command.IsEval():
		if _, _, err := splitEval(args); err == nil {
			return cache.add(args[1], shelfName{user: o.user})
		}
	case isScriptLoad(args):
		return cache.add(args[2], shelfName{user: o.user, loaded: 1})
	case isScriptFlush(args):
		cache.flush()
	case resp.Is(args[1], "SHOW") && len(args) == 3:
		result = cache.use(args[2])
	case resp.Is(args[1], "EXISTS"):
		for _, sha := range args[2:] {
			result.exist = append(result.exist, cache.has(sha))
		}
	}
	return result, false
}

// A cacheChange carries the steps out.
type cacheChange struct{ cache *scriptCache }

func (c cacheChange) has(sha []byte) bool { return len(c.cache.copiesOf(sha)) > 0 }
func (c cacheChange) flush()              { c.cache.flush() }

func (c cacheChange) use(sha []byte) cacheResult {
	copies := c.cache.copiesOf(sha)
	if len(copies) == 0 {
		return cacheResult{}
	}
	result := cacheResult{source: copies[0].source, found: true}
	c.cache.use(copies)
	return result
}

func (c cacheChange) add(source []byte, shelf shelfName) (_ cacheResult, isNew bool) {
	name := c.cache.nameOf(source)
	copies := c.cache.copies[name]
	suffices := func(s *cachedScript) bool { return s.shelf.user == shelf.user && s.shelf.loaded >= shelf.loaded }
	var text string
	switch {
	case len(copies) == 0:
		text = string(source)
	case copies[0].source != string(source): // two sources with one SHA
		return cacheResult{source: string(source), found: true}, false
	case slices.ContainsFunc(copies, suffices):
		return c.use(name[:]), false
	default:
		text = copies[0].source
	}
	c.cache.put(&cachedScript{name: name, source: text, shelf: shelf})
	return cacheResult{source: text, found: true}, len(copies) == 0
}

// A cachePreview shows each step what the earlier ones would have done, and changes nothing.
type cachePreview struct {
	cache     *scriptCache
	isFlushed bool
	added     map[scriptName]string
}

func (p *cachePreview) has(sha []byte) bool { return p.use(sha).found }

func (p *cachePreview) flush() {
	p.isFlushed = true
	p.added = nil
}

func (p *cachePreview) use(sha []byte) cacheResult {
	name, _ := parseScriptName(sha)
	if copies := p.cache.copies[name]; len(copies) > 0 && !p.isFlushed {
		return cacheResult{source: copies[0].source, found: true}
	}
	source, found := p.added[name]
	return cacheResult{source: source, found: found}
}

func (p *cachePreview) add(source []byte, _ shelfName) (_ cacheResult, isNew bool) {
	name := p.cache.nameOf(source)
	known := p.use(name[:])
	if known.found && known.source == string(source) {
		return known, false
	}
	text := string(source)
	if !known.found {
		if p.added == nil {
			p.added = map[scriptName]string{}
		}
		p.added[name] = text
	}
	return cacheResult{source: text, found: true}, !known.found
}
