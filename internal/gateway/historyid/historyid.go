// Package historyid names the line of commits that a cluster's versions count.
//
// A version means nothing outside its history, and a restore begins another: with new numbers, or with old ones that
// it will give out again. The id is a hash of the cluster's authority and of the note that a restore leaves in its
// first commit. So no node stores it, it lasts through `retain`, and clusters of earlier releases have one too.
package historyid

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync/atomic"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// A ChangedError says that a caller's versions are those of another history.
type ChangedError struct{ Held, Now string }

func (e ChangedError) Error() string {
	if e.Held == "" {
		return fmt.Sprintf("this cluster was restored, so the version may be one from before that: name its history too "+
			"(--in-history), or start again from version 0. The history is now %s", e.Now)
	}
	return fmt.Sprintf("the history has changed from %.64q to %s, as it does in a restore, so earlier versions do not count: "+
		"read the workspace again, and go on from its head", e.Held, e.Now)
}

// A Keeper remembers the restore's note, or that there is none. The zero value is ready, and safe for concurrent use.
type Keeper struct{ note atomic.Pointer[[]byte] }

// Of returns the history that has a head. Unless held is empty, it must be that history's id.
func (k *Keeper) Of(ctx context.Context, authority string, head storeclient.Snapshot, held string) (*api.History, error) {
	if note := k.note.Load(); note != nil {
		if history := describe(authority, *note, head.Version); held == "" || held == history.Id {
			return history, nil
		}
	}
	var note []byte
	if head.Version > 0 { // an empty cluster may yet be restored
		var err error
		if note, _, err = head.ContextGet(ctx, access.Origins); err != nil {
			return nil, err
		}
		k.note.Store(&note)
	}
	history := describe(authority, note, head.Version)
	if held != "" && held != history.Id {
		return nil, ChangedError{held, history.Id}
	}
	return history, nil
}

func describe(authority string, note []byte, head uint64) *api.History {
	sum := sha256.Sum256(append([]byte(authority+"\n"), note...))
	return &api.History{Id: hex.EncodeToString(sum[:8]), Version: head, Restored: len(note) > 0}
}
