package branch

import "github.com/branchyard/branchyard/internal/workspace/keys"

// Served returns every key that has been served, and the version at which all are true.
// It leaves the keys out if the count of reads is still the known one.
func (b *Branch) Served(known int) (version uint64, served []keys.Key, reads int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.readCount == known {
		return b.version, nil, known
	}
	return b.version, b.servedKeys(), b.readCount
}
