package lifecycle

import (
	"fmt"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/reservation"
)

func (r *Run) reserves() bool { return len(r.spec.Reserve) > 0 && !r.spec.DryRun }

// nameReserved returns the files that the caller's patterns match at a version, and the listings that show it.
// It puts those in the footprint too.
func (r *Run) nameReserved(version uint64) (*pb.Footprint, error) {
	b := r.look(r.ctx, version)
	defer b.Close()
	var named reservation.Footprint
	add := func(key keys.Key, use reservation.Use, name string) {
		name = r.Output.secrets.Mask(name)
		named.Add(key, use, name)
		r.footprint.Add(key, use, name)
	}
	write := func(file string) { add(keys.File(file), reservation.Write, file) }
	for _, pattern := range r.spec.Reserve {
		matches, err := b.Glob(pattern)
		if err != nil {
			return nil, endingOf(err, &ending{outcome: api.Aborted, reason: api.ReasonCannotStart, detail: sentence(fmt.Errorf("--reserve: %w", err))})
		}
		if len(matches) == 0 && branch.IsLiteral(pattern) {
			write(branch.CleanPattern(pattern)) // the run may create it
		}
		for _, match := range matches {
			write(match.Path)
		}
	}
	b.Footprint(nil, add)
	r.matchedAt = version
	return named.Encode(), nil
}

// holdNewMatches has an attempt that has just got its turn hold what has come to match the caller's patterns meanwhile.
// It holds the listings as well, so each round can only find what lies in directories that are new.
func (r *Run) holdNewMatches() error {
	attempt := r.attempt.Load()
	if !r.reserves() || !attempt.Reserving {
		return nil
	}
	held := reservation.NewHoldings(attempt.Start, attempt.footprint)
	for head := attempt.head; head != r.matchedAt; {
		wanted, err := r.nameReserved(head)
		missing := slices.DeleteFunc(slices.Concat(wanted.GetReads(), wanted.GetWrites()), held.Holds)
		if err != nil || len(missing) == 0 {
			return err
		}
		wanted.Reads, wanted.Writes = slices.DeleteFunc(wanted.Reads, held.Holds), slices.DeleteFunc(wanted.Writes, held.Holds)
		wanted.Names = slices.DeleteFunc(wanted.Names, func(name string) bool { return slices.Contains(attempt.footprint.GetNames(), name) })
		response, err := r.wait(r.ctx, &pb.Request{Call: &pb.Request_Reserve{Reserve: &pb.Reserve{Wanted: wanted, Since: head}}})
		if response.GetStatus() == pb.Response_CONFLICT || err != nil { // the attempt's own calls meet a conflict
			return err
		}
		held.Note(missing)
		head = response.Head
	}
	return nil
}
