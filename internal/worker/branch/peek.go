package branch

// Peek returns the start of a file, when no program has asked. It records the read, but leaves it owed.
func (f FS) Peek(path string, most int64) ([]byte, error) {
	b := f.Branch
	return call(b, nil, "read", path, func() ([]byte, error) {
		defer b.stillOwing(path)()
		found, err := b.findFile(path)
		if err != nil {
			return nil, err
		}
		start := make([]byte, min(found.size(), most))
		n, err := b.readAt(found, start, 0)
		return start[:n], err
	})
}
