package edit

import "slices"

// Clone returns a History that edits can be added to without changing this one. h may be nil.
func (h *History) Clone() *History {
	if h == nil {
		return nil
	}
	clone := *h
	clone.records, clone.writers = slices.Clip(h.records), make(map[string][]writer, len(h.writers))
	for name, writers := range h.writers {
		clone.writers[name] = slices.Clip(writers)
	}
	return &clone
}
