package pb

// AgentsFork returns the snapshot that the changes' agent read. It is 0 if the cluster has no such version.
func (k *Kept) AgentsFork() uint64 {
	if k.ReadAt != nil {
		return *k.ReadAt
	}
	return k.Fork
}

// HasContent reports whether all of a mutation's body, if it has one, is inline.
func (m *Mutation) HasContent() bool { return uint64(len(m.Body.GetInline())) == m.Body.GetSize() }
