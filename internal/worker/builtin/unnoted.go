package builtin

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The first stored format noted an import from git in a commit of its own, which came within noteWindow versions.
const noteWindow = 10_000

// forgetUnnoted takes back such a note, so that importing the revision again brings its changes back.
// The note names only the last import, so it goes back to before the oldest one that has been reverted.
func (u *undoer) forgetUnnoted(end *pb.End) error {
	receipt := end.Receipt
	at := strings.LastIndex(receipt.Message, access.GitTrailer)
	if receipt.Summary != "import" || at < 0 || u.Branch.Version() == receipt.Version {
		return nil
	}
	for _, m := range end.Commit.Mutations {
		if m.Op == pb.Mutation_PUT_CONTEXT {
			return nil // it has its own
		}
	}
	revision, space := strings.TrimSpace(receipt.Message[at+len(access.GitTrailer):]), "private/"+receipt.Tenant+"/git-import"
	for later, err := range u.History.Commits(u.ctx, u.Tenant.Name, receipt.Version+1, min(u.Branch.Version(), receipt.Version+noteWindow)) {
		if err != nil {
			return err
		}
		for _, m := range later.Commit.Mutations {
			if m.Op == pb.Mutation_PUT_CONTEXT && access.Within(m.Key, space) && string(m.Value) == revision {
				return u.rewindNote(m.Key, receipt.Version)
			}
		}
	}
	return nil
}

func (u *undoer) rewindNote(key string, version uint64) error {
	marker := access.MarkerPrefix + "rewound/" + key
	rewound, err := u.Branch.Marker(marker)
	if oldest, unset := strconv.ParseUint(rewound, 10, 64); err != nil || unset == nil && oldest < version {
		return err
	}
	old, existed, err := u.before.ContextGet(u.ctx, key)
	if err == nil {
		err = u.setContext(key, old, existed)
	}
	if err != nil {
		return err
	}
	return u.Branch.SetMarker(marker, fmt.Sprint(version))
}
