package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/forecast"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	outlookInterval = 5 * time.Second
	// A merged file with less room than this is reported even if it does not grow.
	littleRoom = limits.FileSize / 10
	// maxWarnings bounds a heartbeat.
	maxWarnings = 8
)

// An outlook is what a store tells the leader about time: what will be full when.
type outlook struct {
	warnings atomic.Pointer[[]*api.Warning]
}

func (o *outlook) describe(heartbeat *pb.Heartbeat) {
	if warnings := o.warnings.Load(); warnings != nil {
		heartbeat.Warnings = *warnings
	}
}

func (s *server) foresee(ctx context.Context, r *replica.Replica) {
	for seen := new(trends); onBeat(ctx, outlookInterval); {
		if files, err := r.LargeMerged(); !s.complain("measuring merged files", err) {
			s.outlook.warnings.Store(new(seen.note(time.Now(), s.node.Name, s.free.Load()-s.margin.Load(), files)))
		}
	}
}

// trends follows the room that is left on a disk, and in each large merged file.
type trends struct {
	disk  forecast.Trend
	files map[string]*forecast.Trend
}

// note returns the warnings: the disk's, and then those of the fullest files.
func (t *trends) note(now time.Time, node string, room int64, files map[string]uint64) (warnings []*api.Warning) {
	add := func(kind, name string, trend *forecast.Trend, left int64, urgent bool) {
		trend.Note(now, left)
		if wait, growing := trend.RunsOut(); growing || urgent {
			warning := &api.Warning{Kind: kind, Name: name, BytesLeft: uint64(max(left, 0))}
			if warnings = append(warnings, warning); growing {
				warning.SecondsLeft = new(uint64(wait / time.Second))
			}
		}
	}
	add(api.WarningDisk, node, &t.disk, room, false)
	earlier := t.files
	t.files = map[string]*forecast.Trend{}
	fullestFirst := func(a, b string) int { return cmp.Or(cmp.Compare(files[b], files[a]), strings.Compare(a, b)) }
	for _, path := range slices.SortedFunc(maps.Keys(files), fullestFirst) {
		left := limits.FileSize - int64(files[path])
		t.files[path] = cmp.Or(earlier[path], &forecast.Trend{})
		add(api.WarningFile, api.QuotePath(path), t.files[path], left, left < littleRoom)
	}
	return warnings[:min(len(warnings), maxWarnings)]
}
