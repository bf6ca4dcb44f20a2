package batching

import (
	"sync"
	"time"
)

// Lengths remembers how long each tenant's last job took, as a guess at its next.
// Its zero value is ready, and it is safe for concurrent use. A nil one remembers nothing.
type Lengths struct{ byTenant sync.Map }

// Note records the length of a job that has ended.
func (l *Lengths) Note(tenant string, length time.Duration) {
	if l != nil {
		l.byTenant.Store(tenant, length)
	}
}

// Last returns zero for a tenant that has ended no job.
func (l *Lengths) Last(tenant string) time.Duration {
	if l == nil {
		return 0
	}
	stored, _ := l.byTenant.Load(tenant)
	length, _ := stored.(time.Duration)
	return length
}
