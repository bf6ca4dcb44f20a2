package reservation

import (
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Save returns the whole footprint, for the worker that a run moves to.
func (f *Footprint) Save() *pb.SavedFootprint {
	saved := &pb.SavedFootprint{Keys: f.order, Names: f.names, Finished: f.Finished, Stepwise: f.Stepwise}
	for _, key := range f.order {
		saved.Uses = append(saved.Uses, uint32(f.uses[key]))
	}
	return saved
}

// LoadFootprint undoes Save.
func LoadFootprint(saved *pb.SavedFootprint) Footprint {
	f := Footprint{
		uses: map[keys.Key]Use{}, order: saved.GetKeys(), names: saved.GetNames(),
		Finished: saved.GetFinished(), Stepwise: saved.GetStepwise(),
	}
	for i, key := range f.order {
		f.uses[key] = Use(saved.Uses[i])
	}
	return f
}
