package admission

import "time"

// lightCPU is the most that the usual run of a light tenant computes. It is too little to fill much memory, too.
const lightCPU = 50 * time.Millisecond

// Light reports whether the tenant's runs have lately used little CPU. It is false until one of them has ended.
func (t *Ticket) Light() bool {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	return t.queue.ended > 0 && t.queue.usualCPU < lightCPU
}

// Contended reports whether any run waits to start on this worker.
func (t *Ticket) Contended() bool {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	return t.controller.queued > 0
}
