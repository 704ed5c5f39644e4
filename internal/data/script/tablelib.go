package script

import "slices"

func tableMembers() members {
	return members{
		"getn":     func(a arguments) value { return float64(len(a.table(0).array)) },
		"maxn":     tableMaxN,
		"insert":   tableInsert,
		"remove":   tableRemove,
		"concat":   tableConcat,
		"sort":     tableSort,
		"foreach":  tableForEach,
		"foreachi": tableForEachI,
	}
}

func tableMaxN(a arguments) value {
	highest := 0.0
	for key := range a.all(a.table(0)) {
		if n, ok := key.(float64); ok {
			highest = max(highest, n)
		}
	}
	return highest
}

func tableInsert(a arguments) []value {
	t := a.table(0)
	at := len(t.array) + 1
	switch len(a.values) {
	case 2:
	case 3:
		at = a.integer(1)
	default:
		a.fail("wrong number of arguments to 'insert'")
	}
	v := a.values[len(a.values)-1]
	if at >= 1 && at <= len(t.array) {
		last := len(t.array)
		a.scan((last - at) * valueBytes)
		a.setElement(t, last+1, t.array[last-1])
		copy(t.array[at:last], t.array[at-1:])
		t.array[at-1] = v
		return nil
	}
	for i := len(t.array); i >= at; i-- { // only below position 1
		a.step(2)
		a.setElement(t, i+1, a.element(t, i))
	}
	a.setElement(t, at, v)
	return nil
}

func tableRemove(a arguments) []value {
	t := a.table(0)
	at := a.integerOr(1, len(t.array))
	if at < 1 || at > len(t.array) {
		return nil
	}
	a.scan((len(t.array) - at) * valueBytes)
	removed := t.array[at-1]
	t.array = slices.Delete(t.array, at-1, at)
	t.trim()
	return []value{removed}
}

func tableConcat(a arguments) value {
	t := a.table(0)
	separator := ""
	if a.at(1) != nil {
		separator = a.text(1)
	}
	out := buffer{m: a.machine}
	last := a.integerOr(3, len(t.array))
	for i := a.integerOr(2, 1); i <= last; i++ {
		v := a.element(t, i)
		text, ok := a.toString(v)
		if !ok {
			a.fail("invalid value (%s) at index %d in table for 'concat'", typeName(v), i)
		}
		out.add(text)
		if i < last {
			out.add(separator)
		}
	}
	return out.String()
}

func tableSort(a arguments) []value {
	t := a.table(0)
	less := func(x, y value) bool {
		a.step(2)
		return a.less(x, y, false)
	}
	if a.at(1) != nil {
		compare := a.function(1)
		less = func(x, y value) bool {
			a.step(2)
			return truthy(a.callForOne(compare, x, y))
		}
	}
	a.alloc(len(t.array) * valueBytes)
	values := slices.Clone(t.array) // The comparison may change the table.
	mergeSort(values, make([]value, len(values)/2), less)
	for i, v := range values {
		a.setElement(t, i+1, v)
	}
	return nil
}

// mergeSort is our own because the comparisons that Go's sort makes may change between releases.
func mergeSort(values, spare []value, less func(a, b value) bool) {
	if len(values) < 2 {
		return
	}
	half := len(values) / 2
	mergeSort(values[:half], spare, less)
	mergeSort(values[half:], spare, less)
	left := spare[:copy(spare, values[:half])]
	right := values[half:]
	for i := 0; len(left) > 0; i++ {
		if len(right) > 0 && less(right[0], left[0]) {
			values[i] = right[0]
			right = right[1:]
		} else {
			values[i] = left[0]
			left = left[1:]
		}
	}
}

func tableForEach(a arguments) []value {
	t, visit := a.table(0), a.function(1)
	for key, v := range a.all(t) {
		if result := a.callForOne(visit, key, v); result != nil {
			return []value{result}
		}
	}
	return nil
}

func tableForEachI(a arguments) []value {
	t, visit := a.table(0), a.function(1)
	for i := range len(t.array) {
		if result := a.callForOne(visit, float64(i+1), a.element(t, i+1)); result != nil {
			return []value{result}
		}
	}
	return nil
}
