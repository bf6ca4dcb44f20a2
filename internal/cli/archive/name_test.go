package archive

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
)

// A registry keeps the names of a cluster's archives.
type registry struct {
	Cluster
	names map[string]bool
}

func (r registry) NoteArchive(_ context.Context, note *api.ArchiveNote, _ client.ArchiveSink) error {
	if r.names[note.Url] = true; note.Forget {
		delete(r.names, note.Url)
	}
	return nil
}

func (r registry) hear(t *testing.T, a *Archiver) {
	t.Helper()
	if _, err := a.note(t.Context(), &api.ArchiveNote{}); err != nil {
		t.Fatal(err)
	}
}

func TestAClusterHasOneNameForEachArchive(t *testing.T) {
	r := registry{names: map[string]bool{}}
	here, there := &memory{objects: map[string][]byte{}}, &memory{objects: map[string][]byte{}}
	first, second := NewArchiver(r, historyID, here, nil), NewArchiver(r, historyID, there, nil)
	for _, a := range []*Archiver{first, second, NewArchiver(r, historyID, here, nil)} {
		r.hear(t, a)
	}
	if len(r.names) != 2 {
		t.Fatalf("two archives with one URL are known as %v", r.names)
	}
	maps.Copy(here.objects, there.objects) // as when two archivers begin together
	second.bucket = here
	r.hear(t, first)
	r.hear(t, second)
	clear(here.objects)
	if r.hear(t, first); len(r.names) != 1 {
		t.Fatalf("one archive is known as %v", r.names)
	}
}

func TestOnlyAKnownArchiveIsForgotten(t *testing.T) {
	r, address := registry{names: map[string]bool{"s3://gone#abcdefgh": true}}, "file://"+t.TempDir()
	r.hear(t, NewArchiver(r, historyID, must(bucket.Open(address)), nil))
	for i, operand := range []string{address + "/other", address + "#abcdefgh", address, address, "s3://gone#abcdefgh"} {
		var known []*api.ArchiveStatus
		for name := range r.names {
			known = append(known, &api.ArchiveStatus{Url: name})
		}
		err := Forget(t.Context(), r, historyID, known, operand)
		if forgot := len(r.names) < len(known); forgot != (err == nil) || forgot != slices.Contains([]int{2, 4}, i) {
			t.Fatalf("forgetting %s gave %v, and left %v", operand, err, r.names)
		}
	}
}
