// Package cgroup weights tenants' CPU and limits sandboxes' memory and processes.
package cgroup

import "time"

// Tree is the groups beneath the worker's own cgroup. It is safe for concurrent use.
type Tree struct{}

// SetWeight sets a tenant's CPU weight, also while it runs. Only ratios matter. The default is 1,
// and weights are clamped to the range from 0.01 to 100.
func (t *Tree) SetWeight(string, float64) error { return nil }

// Usage returns the CPU that each tenant has used since the tree was made, live commands included.
func (t *Tree) Usage() map[string]time.Duration { return nil }
