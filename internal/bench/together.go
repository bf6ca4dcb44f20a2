package bench

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/bench/checker"
)

// recordsPerMessage bounds what a part encodes at once.
const recordsPerMessage = 8192

// OfferTogether is Offer for a team. The leader gets the recording of the whole trace, and must Judge it.
// The others get nil, once they have read their share of the final state for it.
func (b *Bench) OfferTogether(ctx context.Context) (*Recording, error) {
	o, own, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	// Each part listens to the others meanwhile, so that one's failure ends the benchmark at once.
	group, together := errgroup.WithContext(ctx)
	defer context.AfterFunc(together, func() { o.stop(context.Cause(together)) })()
	if !b.Leads() {
		var head uint64
		leader := b.Team.links[0]
		group.Go(func() error { return leader.receive(together, &head) })
		group.Go(func() error {
			if err := o.run(together, own); err != nil {
				return err
			}
			return sendRecording(together, leader, own)
		})
		if err := group.Wait(); err != nil {
			return nil, err
		}
		return nil, b.sendFiles(ctx, leader, head)
	}
	parts := make([]*Recording, b.Parts)
	parts[0] = own
	group.Go(func() error { return o.run(together, own) })
	for _, l := range b.Team.links {
		group.Go(func() (err error) {
			parts[l.part], err = b.receiveRecording(together, l)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return Merge(parts)
}

// summary is a recording without its records, and their number.
type summary struct {
	Recording Recording
	Records   int
	Samples   []*checker.Sample
}

func sendRecording(ctx context.Context, l *link, recording *Recording) error {
	first := summary{*recording, len(recording.Records), recording.Samples}
	first.Recording.Records, first.Recording.Settings = nil, Settings{}
	if err := l.send(ctx, &first); err != nil {
		return err
	}
	for records := range slices.Chunk(recording.Records, recordsPerMessage) {
		if err := l.send(ctx, records); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bench) receiveRecording(ctx context.Context, l *link) (*Recording, error) {
	var first summary
	if err := l.receive(ctx, &first); err != nil {
		return nil, err
	}
	recording := &first.Recording
	recording.Samples = first.Samples
	recording.Settings = b.Settings // They were compared when the parts met.
	for len(recording.Records) < first.Records {
		var records []checker.Record
		if err := l.receive(ctx, &records); err != nil {
			return nil, err
		}
		for i := range records {
			recording.Records = append(recording.Records, withSharedWords(&records[i]))
		}
	}
	return recording, nil
}
