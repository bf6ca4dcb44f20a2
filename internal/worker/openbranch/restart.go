package openbranch

const restartNote = "branchyard: the branch ran out of memory, so all of its processes were killed. " +
	"Its files are kept.\n"

// restart prepares for a new supervisor in the same sandbox, after the kernel has killed l's for lack of memory.
// It refuses if the branch was ending anyway, or if no command can have been the cause.
func (b *Branch) restart(l *link) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l == nil || l.last || !l.started {
		return false
	}
	for _, c := range l.cutOff {
		c.cutOff = nil // which leaves it killedCode
		b.unread -= c.output.size()
		c.output.add(true, []byte(restartNote))
		b.unread += c.output.size()
	}
	b.notify()
	b.unlocked(func() { _, _ = l.log[1].Write([]byte(restartNote)) }) // the log takes everything
	return true
}
