// Package workpool runs short jobs on goroutines that it keeps, since growing a new stack costs more than many jobs do.
package workpool

import "sync"

// maxIdle bounds the goroutines that one crew keeps.
const maxIdle = 1024

// A Crew never makes a job wait. Its zero value is ready.
type Crew struct {
	mutex sync.Mutex
	idle  []chan func() // the last has the warmest stack
}

// Go runs job on a goroutine that does nothing else meanwhile.
func (c *Crew) Go(job func()) {
	c.mutex.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mutex.Unlock()
		go c.work(job)
		return
	}
	jobs := c.idle[last]
	c.idle = c.idle[:last]
	c.mutex.Unlock()
	jobs <- job
}

func (c *Crew) work(first func()) {
	jobs := make(chan func(), 1)
	for first(); c.rest(jobs); {
		(<-jobs)()
	}
}

func (c *Crew) rest(jobs chan func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) == maxIdle {
		return false
	}
	c.idle = append(c.idle, jobs)
	return true
}
