// Package prefetch asks the processor to load memory that is about to be used, without waiting for it.
//
// It is only a hint. No address is read or kept alive, so one that is nil or out of date does no harm.
package prefetch

import "unsafe"

const lineBytes = 64

// A List holds addresses, one in each line of the processor's cache that is wanted.
type List []uintptr

// Load begins to load every line of the list.
func (l List) Load() { load(l) }

// Add appends the lines of the value that p points to, if any.
func Add[T any](l List, p *T) List { return l.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// AddStart appends only the first of those.
func AddStart[T any](l List, p *T) List { return l.add(unsafe.Pointer(p), 1) }

// AddSlice appends the lines of a slice's elements.
func AddSlice[T any](l List, s []T) List {
	var element T
	return l.add(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(element))
}

// AddString appends the lines of a string's bytes.
func AddString(l List, s string) List {
	return l.add(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s)))
}

func (l List) add(start unsafe.Pointer, size uintptr) List {
	for line, end := uintptr(start)&^(lineBytes-1), uintptr(start)+size; start != nil && line < end; line += lineBytes {
		l = append(l, line)
	}
	return l
}
