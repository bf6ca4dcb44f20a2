package trace

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/limits"
)

const (
	maxFiles      = 100_000_000
	maxDurationMs = int64(20 * 24 * time.Hour / time.Millisecond)
)

// check returns the first thing that is wrong with a header.
func (h *Header) check() error {
	switch {
	case h.Format != Format:
		return fmt.Errorf("the header's format is %q, and only %q is known", h.Format, Format)
	case h.DurationMs <= 0 || h.DurationMs > maxDurationMs:
		return fmt.Errorf("duration_ms must be from 1 to %d", maxDurationMs)
	case h.TimeoutMs <= 0:
		return errors.New("timeout_ms must be positive")
	}
	seen := map[string]bool{}
	for _, tenant := range h.Tenants {
		if tenant.ID == "" || seen[tenant.ID] {
			return fmt.Errorf("the tenant id %q is empty or repeated", tenant.ID)
		}
		if tenant.Weight < 1 || tenant.Weight > math.MaxUint32 {
			return fmt.Errorf("tenant %q has the weight %d, which is not a positive 32-bit number", tenant.ID, tenant.Weight)
		}
		seen[tenant.ID] = true
	}
	var files int64
	for _, tree := range h.Trees {
		files += min(tree.Count, maxFiles+1)
		if err := errors.Join(tree.check(), limits.Check("the number of initial files", files, maxFiles)); err != nil {
			return fmt.Errorf("tree %q: %w", tree.Root, err)
		}
	}
	for _, file := range h.Files {
		if err := errors.Join(limits.CheckPath(file.Path), checkPad(file.Pad)); err != nil {
			return fmt.Errorf("file %q: %w", file.Path, err)
		}
	}
	for _, merge := range h.Merge {
		if merge.Rule != "append" && merge.Rule != "lines" && merge.Rule != "keys" {
			return fmt.Errorf("the merge rule %q for %q is not append, lines or keys", merge.Rule, merge.Path)
		}
		if err := limits.CheckPath(strings.TrimSuffix(merge.Path, "/")); err != nil {
			return fmt.Errorf("merge: %w", err)
		}
	}
	return nil
}

func (t *Tree) check() error {
	if t.Count < 0 || t.PerDir < 1 || len(t.Pads) == 0 {
		return errors.New("it needs a count of 0 or more, a per_dir of 1 or more, and some pads")
	}
	for _, pad := range t.Pads {
		if err := checkPad(pad); err != nil {
			return err
		}
	}
	return limits.CheckPath(t.Root)
}
