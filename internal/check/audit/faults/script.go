package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// scripted reads one round of -strike, such as "kill:leader,store-1 pause:gateway 7s": faults with their victims, and
// how long to hold them. A victim is a node, a role for all its nodes, "leader" or "all".
func (b *testBed) scripted(text string) (blows []*blow, hold time.Duration) {
	var struck []*host
	for _, word := range strings.Fields(text) {
		name, list, isFault := strings.Cut(word, ":")
		if !isFault {
			var err error
			hold, err = time.ParseDuration(word)
			must(err)
			continue
		}
		var victims []*host
		for _, victim := range strings.Split(list, ",") {
			for _, h := range b.hosts {
				if victim == h.name || victim == h.role || victim == "all" || victim == "leader" && h.name == b.injector.Leader {
					victims = append(victims, h)
				}
			}
		}
		if faults[name].Inject == nil || len(victims) == 0 {
			panic(fmt.Sprintf("-strike: no such fault or victim: %s", word))
		}
		if blows = append(blows, newBlow(name, false, victims...)); !slices.Contains(gentleFaults, name) {
			struck = append(struck, victims...)
		}
	}
	for _, blow := range blows {
		blow.Outage = b.isOutage(struck)
	}
	return blows, hold
}

// isOutage says whether so many hosts are struck that commits are not promised.
func (b *testBed) isOutage(struck []*host) bool {
	count := func(role string) int {
		return len(slices.DeleteFunc(b.role(role), func(h *host) bool { return !slices.Contains(struck, h) }))
	}
	return 2*count("sequencer") >= len(b.role("sequencer")) || count("store") > 1 ||
		count("gateway") == len(b.role("gateway")) || count("worker") == len(b.role("worker"))
}
