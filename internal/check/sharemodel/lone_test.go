package main

import (
	"testing"
	"time"
)

func TestALoneTenantGetsTheCapacity(t *testing.T) {
	t.Parallel()
	m := lone(1)
	m.duration = 30 * time.Second
	if r := play(m, false); r.goodput() < 0.9 {
		t.Error(r)
	}
}
