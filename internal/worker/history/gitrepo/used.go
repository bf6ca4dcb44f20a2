package gitrepo

// Used reports whether a program has done more than find that the repository is there.
func (r *Repository) Used() bool { return r.current.Load() != nil }
