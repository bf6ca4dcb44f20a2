package store

import "github.com/branchyard/branchyard/internal/base/fairqueue"

// lanes bounds how many goroutines read one file at a time. A merged file is put together under a lock, and those that
// waited for it could otherwise be all that there are. The reads beyond the bound wait here, in their tenants' turns.
type lanes struct {
	width  int
	byFile map[string]*lane
}

type lane struct {
	running int
	waiting *fairqueue.Queue[*read] // nil until one has to
}

// enter reports whether a read may run now. If not, a later leave returns it.
func (l *lanes) enter(call *read) bool {
	if call.file == "" {
		return true
	}
	own := l.byFile[call.file]
	if own == nil {
		own = &lane{}
		l.byFile[call.file] = own
	}
	if own.running < l.width {
		own.running++
		return true
	}
	if own.waiting == nil {
		own.waiting = fairqueue.NewQueue[*read](fairqueue.Options{})
	}
	if err := own.waiting.Push(call.tenant, 1, call); err != nil {
		call.fail(err)
	}
	return false
}

// leave ends a read that ran. It returns the one that takes its place and must now run, or nil.
func (l *lanes) leave(call *read) *read {
	own := l.byFile[call.file]
	if own == nil {
		return nil
	}
	if own.waiting != nil {
		if _, next, ok := own.waiting.Pop(); ok {
			return next
		}
	}
	if own.running--; own.running == 0 {
		delete(l.byFile, call.file)
	}
	return nil
}
