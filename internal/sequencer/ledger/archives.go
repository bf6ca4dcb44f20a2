package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// Archives
//
// The marks say how far each archive has come, so that the horizon waits for it even while its archiver is down.
// See journal/a-continuous-archive.md.

const (
	maxArchives = 16
	// archiveHold is how long the horizon waits for an archiver that is silent.
	archiveHold = 24 * time.Hour
	// archiveRefresh is how often a note with no news is logged.
	archiveRefresh = time.Hour
)

// archive takes an archiver's note, if there is one, and answers with all of the ledger that a restore needs.
func (l *Leader) archive(note *api.ArchiveNote) *pb.Response {
	if !upgrade.Complete(l.state.config) {
		return invalid(errors.New("some nodes have an older version, which knows no archive: upgrade or remove them first"))
	} else if doubt := l.nodes.wentBack(); doubt != "" {
		return invalid(errors.New(doubt))
	}
	if note.GetUrl() != "" {
		if err := l.noteArchive(note); err != nil {
			return invalid(err)
		}
	}
	left := l.state.bequest()
	if note.GetUrl() == "" { // it asks for what follows a version
		left.EarlierSettings = replacedAfter(l.state.earlier, note.GetConfirmed())
	}
	return &pb.Response{Ledger: left}
}

func (t *term) noteArchive(note *api.ArchiveNote) error {
	s, now := t.state, t.now.UnixNano()
	marks := s.marks.CloneVT()
	found := slices.IndexFunc(marks.Archives, func(a *pb.ArchiveMark) bool { return a.Url == note.Url })
	switch {
	case note.Forget && found < 0:
		return nil
	case note.Forget:
		marks.Archives = slices.Delete(marks.Archives, found, found+1)
	case note.GetConfirmed() > s.head:
		return fmt.Errorf("there is no version %d yet: the head is %d", note.GetConfirmed(), s.head)
	case found < 0 && len(marks.Archives) == maxArchives:
		return fmt.Errorf("a cluster may have at most %d archives: give one up with `archive --forget`", maxArchives)
	case len(note.Url) > limits.PathLength:
		return fmt.Errorf("an archive's URL may have at most %d bytes", limits.PathLength)
	case found < 0:
		marks.Archives = append(marks.Archives, &pb.ArchiveMark{Url: note.Url, Needs: s.head, HeardUnixNs: now, AdvancedUnixNs: now})
		found = len(marks.Archives) - 1
		fallthrough
	default:
		mark := marks.Archives[found]
		if note.Confirmed != nil && (!mark.Confirmed || mark.Needs != *note.Confirmed) {
			mark.Needs, mark.Confirmed, mark.AdvancedUnixNs = *note.Confirmed, true, now
		} else if note.Lost && mark.Confirmed {
			mark.Confirmed, mark.AdvancedUnixNs = false, now
		}
		if mark.Lapsed || time.Duration(now-mark.HeardUnixNs).Abs() >= archiveRefresh {
			mark.HeardUnixNs, mark.Lapsed = now, false
		}
	}
	if !marks.EqualVT(s.marks) {
		t.log(&pb.Record{Kind: &pb.Record_Marks{Marks: marks}})
	}
	return nil
}

// holdForArchives follows pins.oldest, and returns how far the horizon may go.
func (l *Leader) holdForArchives(marks *pb.Marks, horizon uint64) uint64 {
	for _, mark := range marks.Archives {
		if mark.Lapsed = time.Duration(l.now.UnixNano()-mark.HeardUnixNs) > archiveHold+archiveRefresh; !mark.Lapsed {
			horizon = l.nodes.pins.retainFrom(mark.Needs)
		}
	}
	return horizon
}

// bequest returns what outlives the cluster's nodes and credentials. It is the only way by which settings reach an archive.
func (s *State) bequest() *pb.LedgerSnapshot {
	config := shallowCopy(s.config)
	config.Nodes, config.Trust, config.JoinKeys, config.Tenants = nil, nil, nil, nil
	config.Shards = NewState(len(config.Shards)).config.Shards
	left := &pb.LedgerSnapshot{Head: s.head, NextSerial: s.runs.nextSerial, Marks: s.marks, Config: config, Totals: s.totals()}
	for _, tenant := range s.config.Tenants {
		tenant = tenant.CloneVT()
		if secrets.Strip(tenant) {
			left.HadSecrets = append(left.HadSecrets, tenant.Name)
		}
		config.Tenants = append(config.Tenants, tenant)
	}
	return left
}
