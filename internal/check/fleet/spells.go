package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// slowMs is the target for commit p99.
	slowMs = 100
	// Slow commits that were sent within spellGap of each other are taken to have one cause.
	spellGap    = 200 * time.Millisecond
	shownSpells = 8
)

// A slowCommit took over slowMs, though no reservation held it.
type slowCommit struct {
	sent time.Time
	ms   float32
}

// A spell is a stretch of a trial in which commits were slow.
type spell struct {
	first, last time.Time
	times       []float32
}

// spellsOf sorts commits, and returns the largest spells first.
func spellsOf(commits []slowCommit) (spells []spell) {
	slices.SortFunc(commits, func(a, b slowCommit) int { return a.sent.Compare(b.sent) })
	for _, c := range commits {
		if len(spells) == 0 || c.sent.Sub(spells[len(spells)-1].last) > spellGap {
			spells = append(spells, spell{first: c.sent})
		}
		s := &spells[len(spells)-1]
		s.last, s.times = c.sent, append(s.times, c.ms)
	}
	slices.SortStableFunc(spells, func(a, b spell) int { return cmp.Compare(len(b.times), len(a.times)) })
	return spells
}

// describeSpells says where the slow part of all commits came from.
func (s *summary) describeSpells() string {
	spells := spellsOf(s.slow)
	parts := []string{fmt.Sprintf("%d slow spells (from s, for s, %% of commits, p90 ms)", len(spells))}
	for _, spell := range spells[:min(len(spells), shownSpells)] {
		parts = append(parts, fmt.Sprintf("%.1f %.1f %.2f %.0f",
			spell.first.Sub(s.start).Seconds(), spell.last.Sub(spell.first).Seconds(), 100*float64(len(spell.times))/float64(len(s.commits)), quantile(spell.times, 0.9)))
	}
	return strings.Join(parts, "; ")
}
