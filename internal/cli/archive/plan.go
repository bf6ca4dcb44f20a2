package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Plan is a base and segments that have been read through and found whole.
type Plan struct {
	// Version is the last that it restores.
	Version uint64
	// Notes are for the operator.
	Notes []string

	*shelf
	base     span
	segments []span
	last     *pb.ArchivePosition // of the last of those
}

// An IncompleteError says why the version that was asked for cannot be restored, and which one can.
type IncompleteError struct {
	Cause error
	// Newest is nil if there is none before that.
	Newest *uint64
}

func (e *IncompleteError) Error() string {
	if e.Newest == nil {
		return fmt.Sprintf("%v, and no earlier version can be restored", e.Cause)
	}
	return fmt.Sprintf("%v. The newest version that can be restored is %d: ask for it with --at %[2]d", e.Cause, *e.Newest)
}

func (e *IncompleteError) Unwrap() error { return e.Cause }

// Shards returns how many the cluster had, and must have again.
func (p *Plan) Shards() int { return len(p.last.Ledger.Config.Shards) }

// NewPlan finds a way to a version, or with nil to the newest. History may be empty if the bucket holds only one.
func NewPlan(ctx context.Context, from bucket.Bucket, history string, version *uint64) (*Plan, error) {
	s, err := newSearch(ctx, from, history, *cmp.Or(version, new(uint64(math.MaxUint64))))
	if err != nil {
		return nil, err
	}
	plan, err := s.newest(ctx)
	switch {
	case err != nil:
		return nil, err
	case plan == nil:
		return nil, &IncompleteError{Cause: s.whyNoBase(ctx)}
	case version != nil && plan.Version == *version, version == nil && s.stopped == nil && s.confirmed != nil:
		for _, fault := range s.faults {
			plan.Notes = append(plan.Notes, fault.Error()+", and the restore did without it")
		}
		return plan, nil
	case version != nil && s.stopped == nil:
		s.stopped = fmt.Errorf("%s has no version %d", from, *version)
	case s.stopped == nil:
		s.stopped = s.damage(confirmedFolder+markOf(plan.last).String(), "missing")
	}
	if len(s.faults) > 0 && !errors.Is(s.faults[0], s.stopped) { // a later base would have got further
		s.stopped = fmt.Errorf("%w, and %w", s.faults[0], s.stopped)
	}
	return nil, &IncompleteError{s.stopped, &plan.Version}
}

// A search tries one base after another.
type search struct {
	*shelf
	version   uint64
	confirmed *mark
	bases     []span
	faults    []error
	// stopped is the fault that kept the last plan from going further.
	stopped error
	// insideBatches lets the version be one that cannot itself be restored.
	insideBatches bool
}

func newSearch(ctx context.Context, from bucket.Bucket, history string, version uint64) (*search, error) {
	held, err := histories(ctx, from)
	switch {
	case err != nil:
		return nil, err
	case len(held) == 0:
		return nil, fmt.Errorf("%s holds no archive", from)
	case history == "" && len(held) == 1:
		history = held[0]
	case !slices.Contains(held, history):
		return nil, fmt.Errorf("%s holds the history of %s: name one with --in-history", from, strings.Join(held, " and "))
	}
	s := &search{shelf: newShelf(from, history), version: version}
	// This is read first, since an archiver may be at work.
	confirmations, err := s.listConfirmations(ctx)
	if err != nil {
		return nil, err
	} else if len(confirmations) > 0 {
		s.confirmed = &confirmations[len(confirmations)-1]
	}
	return s, nil
}

// newest returns the plan that gets furthest. An older base would need the same segments as a newer one that serves.
func (s *search) newest(ctx context.Context) (*Plan, error) {
	var err error
	if s.bases, err = s.listBases(ctx); err != nil {
		return nil, err
	}
	for _, base := range slices.Backward(s.bases) {
		if base.to.version > s.version {
			continue
		}
		plan, err := s.from(ctx, base)
		if isDamage(err) {
			s.faults = append(s.faults, err)
		} else if err != nil || !markOf(plan.last).before(base.to) {
			return plan, err
		}
	}
	return nil, nil
}

var errFarEnough = errors.New("the plan has passed its version")

func (s *search) from(ctx context.Context, base span) (*Plan, error) {
	volume, err := s.read(ctx, base.baseName(), ignore)
	if err != nil {
		return nil, err
	}
	segments, err := s.segments(ctx, base.from.version)
	if err != nil {
		return nil, err
	}
	plan := &Plan{shelf: s.shelf, base: base, last: volume.Position}
	s.stopped = nil
	reached, err := follow(base.from, segments, func(next span) (bool, error) {
		if plan.last.Version > s.version {
			return false, errFarEnough
		}
		volume, err := s.read(ctx, next.segmentName(), s.checkBatches(next.from.version))
		if isDamage(err) {
			s.faults, s.stopped = append(s.faults, err), cmp.Or(s.stopped, err)
			return false, nil
		} else if err == nil {
			plan.segments, plan.last, s.stopped = append(plan.segments, next), volume.Position, nil
		}
		return true, err
	})
	if err != nil && !errors.Is(err, errFarEnough) {
		return nil, err
	}
	if s.stopped == nil && reached.version <= s.version && s.confirmed != nil && reached.before(*s.confirmed) {
		s.stopped = s.gap(reached, segments, *s.confirmed)
		s.faults = append(s.faults, s.stopped)
	}
	plan.Version = min(reached.version, s.version)
	return plan, nil
}

// checkBatches fails if the version lies inside a batch. No segment begins or ends in one.
func (s *search) checkBatches(whole uint64) func([]*pb.ArchiveRecord) error {
	return func(records []*pb.ArchiveRecord) error {
		for _, record := range records {
			if receipt := record.GetEnd().GetReceipt(); record.GetEnd().GetCommit() == nil {
				continue
			} else if receipt.CheckedVersion <= receipt.Version {
				whole = receipt.Version
			} else if receipt.Version == s.version && !s.insideBatches {
				return fmt.Errorf("version %d lies inside a batch of runs that shared one check, and was never checked by itself: "+
					"restore --at %d or --at %d", s.version, whole, receipt.CheckedVersion)
			}
		}
		return nil
	}
}

func (s *search) whyNoBase(ctx context.Context) error {
	switch {
	case len(s.faults) > 0:
		return s.faults[0]
	case s.confirmed == nil:
		return fmt.Errorf("%s has confirmed nothing yet", s.bucket)
	}
	name, _ := s.bucket.Get(ctx, s.path(confirmedFolder+s.confirmed.String())) // it only makes the message better
	if len(s.bases) > 0 && s.version < s.bases[0].to.version {
		return fmt.Errorf("%s begins at version %d", s.bucket, s.bases[0].to.version)
	}
	return s.damage(cmp.Or(strings.ToValidUTF8(string(name[:min(len(name), 100)]), "?"), baseFolder), "missing")
}
