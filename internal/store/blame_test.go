package store

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
)

// firstBlamed has commits ask every second until they go, and returns the second from which each was always blamed.
func firstBlamed(bytes, goesAt map[uint64]uint64, lacking uint64) map[uint64]uint64 {
	var b blame
	from := map[uint64]uint64{}
	for second := range uint64(300) {
		for serial := range uint64(len(bytes)) {
			if at, goes := goesAt[serial]; goes && second >= at {
				continue
			}
			err := b.refuse(serial, bytes[serial], lacking, time.Unix(int64(second), 0))
			if _, known := from[serial]; !errors.Is(err, storeapi.ErrOverfills) {
				delete(from, serial)
			} else if !known {
				from[serial] = second
			}
		}
	}
	return from
}

func TestCommitsThatFillADiskTogetherAreBlamedInTurn(t *testing.T) {
	bytes := map[uint64]uint64{0: 30, 1: 50, 2: 30}
	for name, c := range map[string]struct{ goesAt, want map[uint64]uint64 }{
		"each goes once it is blamed": {map[uint64]uint64{1: 40, 2: 85}, map[uint64]uint64{1: 0, 2: 45, 0: 90}},
		"the replicas disagree":       {nil, map[uint64]uint64{1: 0, 2: 80, 0: 160}},
	} {
		if got := firstBlamed(bytes, c.goesAt, 20); !maps.Equal(got, c.want) {
			t.Errorf("%s: they were blamed from %v, want %v", name, got, c.want)
		}
	}
}

func TestSmallCommitsAreBlamedTogetherIfThatMakesRoom(t *testing.T) {
	bytes := map[uint64]uint64{0: 4, 1: 5, 2: 3, 3: 2, 4: 1}
	if got, want := firstBlamed(bytes, map[uint64]uint64{0: 41, 1: 41, 2: 41}, 10), (map[uint64]uint64{0: 1, 1: 1, 2: 0}); !maps.Equal(got, want) {
		t.Errorf("they were blamed from %v, want %v", got, want)
	}
	if got := firstBlamed(bytes, nil, 16); len(got) > 0 {
		t.Errorf("%v were blamed for a disk that something else has filled", got)
	}
}
