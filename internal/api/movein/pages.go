package movein

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"
)

const (
	// wordOverhead is about what a word takes besides its bytes, in a reply and in memory.
	wordOverhead = 16

	// A page has at most so many members: if their sizes are known, if the server will not
	// say, and if some are known to be much larger than those so far.
	membersPerPage      = 2000
	membersPerBlindPage = 64
	membersPerWaryPage  = 4
)

// A pager is the place in an item's contents.
type pager struct {
	page   []string // members, as the command that writes them takes them
	cursor uint64   // of the next page; zero after the last
	count  int      // of members that were last asked for

	pages, members, bytes int // so far
	lastMean              int // the bytes of a member in the last page that had any
}

// wholeSize returns about the bytes of an item that can be read in one page, and otherwise zero.
func (it *item) wholeSize() int {
	size := it.memory + it.length*kinds[it.kind].width*wordOverhead
	switch {
	case !it.isReadable():
		return 0
	case it.kind == "string":
		return it.length + wordOverhead
	case it.memory == 0, it.length > membersPerPage, size > it.server.budget:
		return 0
	}
	return size
}

// spans cuts the numbers below n into ranges, each of one number or within the budget.
func spans(n, budget int, size func(i int) int) iter.Seq2[int, int] {
	return func(visit func(from, to int) bool) {
		from, total := 0, 0
		for i := range n {
			if total += size(i); total > budget && i > from {
				if !visit(from, i) {
					return
				}
				from, total = i, size(i)
			}
		}
		visit(from, n)
	}
}

// readSmall reads those items that have a wholeSize, all in one round trip.
func (s *Server) readSmall(ctx context.Context, items []*item) error {
	var small []*item
	for _, it := range items {
		if it.wholeSize() > 0 {
			it.count = it.length + 1 // A scan that has enough stops short of the end.
			small = append(small, it)
		}
	}
	return s.readPages(ctx, small...)
}

func (s *Server) readPages(ctx context.Context, items ...*item) error {
	commands := make([][]any, len(items))
	for i, it := range items {
		commands[i] = it.pageCommand()
	}
	replies, err := s.exec(ctx, commands...)
	for i, reply := range replies {
		it := items[i]
		if it.count == 1 || !redis.HasErrorPrefix(reply.Err(), "reply is over") {
			it.takePage(reply)
			continue
		}
		it.count /= 2 // They did not fit in one of Perch's replies.
		if err := s.readPages(ctx, it); err != nil {
			return err
		}
	}
	return err
}

// nextCount returns how many members are likely to fit in the budget.
//
// No command limits a page by its bytes. So pages begin with one member, and grow by the sizes seen.
// Those may mislead, as when a list's large elements come last. The key's memory gives that away.
func (it *item) nextCount() int {
	if it.members == 0 {
		return 1
	}
	const growth = 8
	budget, mean := it.server.budget, it.bytes/it.members
	count := min(budget/max(mean, it.lastMean), growth*it.count, membersPerPage)

	expected := it.bytes + max(it.length-it.members, 0)*min(mean, 2*it.lastMean)
	expected += expected/4 + it.length*kinds[it.kind].overhead // An allocator rounds sizes up.
	switch {
	case it.server.isPerch(): // It bounds its own replies.
	case it.memory == 0:
		count = min(count, membersPerBlindPage)
	case it.memory > expected+budget:
		count = min(count, membersPerWaryPage)
	}
	return max(count, 1)
}

func (it *item) pageCommand() []any {
	command := []any{kinds[it.kind].read, it.key}
	switch it.kind {
	case "string":
		return command
	case "list":
		return append(command, it.cursor, it.cursor+uint64(it.count)-1)
	}
	return append(command, it.cursor, "COUNT", it.count)
}

func (it *item) takePage(reply *redis.Cmd) {
	switch {
	case errors.Is(reply.Err(), redis.Nil):
		it.kind = absent
	case reply.Err() != nil:
		it.err = reply.Err()
	case it.kind == "string":
		value, _ := reply.Val().(string)
		it.page = []string{value}
	case it.kind == "list":
		it.page, it.err = reply.StringSlice()
		it.cursor += uint64(it.count)
		if len(it.page) < it.count {
			it.cursor = 0
		}
	default:
		it.err = it.takeScan(reply)
	}
	it.pages++
	if members := len(it.page) / max(kinds[it.kind].width, 1); members > 0 {
		it.members += members
		it.bytes += sizeOf(it.page)
		it.lastMean = sizeOf(it.page) / members
	}
}

func (it *item) takeScan(reply *redis.Cmd) (err error) {
	if it.cursor, it.page, err = parseScan(reply); err != nil || it.kind != "zset" {
		return err
	}
	for i := 0; i+1 < len(it.page); i += 2 {
		score, err := strconv.ParseFloat(it.page[i+1], 64) // Servers spell one score in different ways.
		if err != nil {
			return err
		}
		if score == 0 {
			score = 0 // Perch has no minus zero.
		}
		it.page[i], it.page[i+1] = strconv.FormatFloat(score, 'g', -1, 64), it.page[i]
	}
	return nil
}

// eachMember visits each member's words, and reads pages as it goes. A scan may give a member twice.
// They were all the members only if the item is still readable afterwards.
func (it *item) eachMember(ctx context.Context, visit func(words []string) error) error {
	for it.isReadable() {
		page := it.page
		it.page = nil
		for member := range slices.Chunk(page, kinds[it.kind].width) {
			if err := visit(member); err != nil || it.err != nil {
				return err
			}
		}
		switch {
		case it.pages == 0, it.cursor != 0:
			it.count = it.nextCount()
			if err := it.server.readPages(ctx, it); err != nil {
				return err
			}
		case it.pages == 1 && it.members > 0: // One reply is of one instant.
			it.length = it.members
			return nil
		case it.members == 0:
			it.kind = absent
		default:
			return it.recheck(ctx)
		}
	}
	return nil
}

func sizeOf(words []string) (bytes int) {
	for _, word := range words {
		bytes += len(word) + wordOverhead
	}
	return bytes
}
