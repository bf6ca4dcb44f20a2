package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// outlastTheHistory has runs from snapshots, and slow tools that apply their work later, while commits move the horizon.
func (s *simulation) outlastTheHistory() {
	s.faults.inStory = true
	defer func() { s.faults.inStory = false }()
	s.meddle(s.raceFamilies)
	s.setUpTools()
	for range 10 {
		t := s.newTool()
		t.recovery = applyLater
		for range 10 {
			t.steps = append(t.steps, s.changingStep())
		}
		s.offerTool(t)
		s.offer(s.hotRun())
		s.Sleep(s.Between(0, 2*time.Second))
	}
}

// A retentionAudit checks that the horizon passes the fork of no kept changes before `retain` has passed their run.
type retentionAudit struct {
	staged map[[2]uint64][]byte // as the auditor's
	kept   []keptChanges
}

type keptChanges struct {
	run        string
	fork, head uint64
}

func (a *retentionAudit) take(end *pb.End) {
	body := end.GetKeptChanges()
	if body == nil {
		return
	}
	encoded := body.Inline
	if body.Serial != 0 {
		encoded = a.staged[[2]uint64{body.Serial, uint64(body.Ordinal)}]
	}
	kept := &pb.Kept{}
	if end.Receipt.Reason == api.ReasonSnapshot || kept.UnmarshalVT(pb.KeptMessage(encoded)) != nil || kept.Format == 0 {
		kept.Fork = end.Receipt.Fork
	}
	a.kept = append(a.kept, keptChanges{end.Receipt.Id, kept.Fork, end.Head})
}

func (a *retentionAudit) judge(batch *pb.Batch, keep uint64) error {
	a.kept = slices.DeleteFunc(a.kept, func(k keptChanges) bool { return keep > 0 && k.head+keep < batch.Head })
	for _, k := range a.kept {
		if k.fork < batch.Horizon {
			return fmt.Errorf("the changes that %s kept at version %d need version %d, and the horizon is %d", k.run, k.head, k.fork, batch.Horizon)
		}
	}
	return nil
}
