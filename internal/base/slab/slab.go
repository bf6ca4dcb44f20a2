// Package slab allocates many values at once. That spares the allocator, and the collector too, which waits for memory
// once for each small object that it marks. A value that is kept keeps its neighbours, so it suits those that end together.
package slab

// mostValues bounds how many are allocated at once, unless one call asks for more.
const mostValues = 1 << 10

// A Slab hands out zero values. It allocates more at a time as it is used more. Its zero value is ready.
type Slab[T any] struct {
	values []T // the newest block, as far as it is handed out
}

// Next returns one value.
func (s *Slab[T]) Next() *T { return &s.Take(1)[0] }

// Take returns so many values, with no room to append to.
func (s *Slab[T]) Take(count int) []T {
	used := len(s.values)
	if used+count > cap(s.values) {
		used, s.values = 0, make([]T, 0, max(min(2*cap(s.values), mostValues), count))
	}
	s.values = s.values[:used+count]
	return s.values[used : used+count : used+count]
}

// Copy returns a copy of a list, or nil if that is empty.
func (s *Slab[T]) Copy(list []T) []T {
	if len(list) == 0 {
		return nil
	}
	return append(s.Take(len(list))[:0], list...)
}

// Reuse has the newest block handed out again. Nobody may use any value from before.
func (s *Slab[T]) Reuse() {
	clear(s.values)
	s.values = s.values[:0]
}
