package sim

import (
	"math"
	"slices"
	"strconv"
	"time"
)

func (w *World) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

// between draws evenly from [least, most].
func (w *World) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

// scale draws evenly from the orders of magnitude between least and most.
func (w *World) scale(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), w.rand.Float64()))
}

func pick[T any](w *World, from ...T) T { return from[w.rand.IntN(len(from))] }

func shuffled[T any](w *World, from []T) []T {
	s := slices.Clone(from)
	w.rand.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

// some draws a subset that is not empty, of any size, in any order.
func some[T any](w *World, from []T) []T { return shuffled(w, from)[:1+w.rand.IntN(len(from))] }

func where[T any](from []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(from), func(x T) bool { return !keep(x) })
}

func all[T any](of []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(of, func(x T) bool { return !holds(x) })
}

// unique returns a word that it has never returned before.
func (w *World) unique() string {
	w.words++
	return "v" + strconv.Itoa(w.words)
}
