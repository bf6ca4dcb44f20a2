package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Names
//
// One URL may mean different places to different machines. So a cluster knows an archive as URL#ID, and the archive keeps
// that id. Archivers that begin together may each write one, and then all take the lowest.

const idFolder, idLength = "id/", 8

func (s *shelf) nameWith(id string) string { return s.bucket.String() + "#" + id }

// ids returns those that the archive has, lowest first.
func (s *shelf) ids(ctx context.Context) ([]string, error) {
	ids, err := s.bucket.List(ctx, s.path(idFolder))
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id string) bool { return len(id) != idLength }), err // a file that is being written
}

// identify finds the archive's id, and has the cluster forget any other. An archive that has none gets the archiver's.
func (a *Archiver) identify(ctx context.Context) error {
	ids, err := a.ids(ctx)
	if err != nil {
		return err
	} else if len(ids) == 0 {
		if a.id == "" {
			a.id = strings.ToLower(rand.Text()[:idLength])
		}
		return a.shelf.put(ctx, idFolder+a.id, &pb.ArchiveVolume{})
	}
	if a.id != "" && a.id != ids[0] {
		ids = append(ids, a.id)
	}
	for _, other := range ids[1:] {
		if err := forget(ctx, a.Cluster, a.nameWith(other)); err != nil {
			return err
		}
	}
	a.id = ids[0]
	return nil
}

// Forget has a cluster keep nothing more for one of the archives that it knows, whose objects stay.
// Given just a URL, it reads the id there.
func Forget(ctx context.Context, cluster Cluster, history string, known []*api.ArchiveStatus, address string) error {
	var names []string
	for _, archive := range known {
		names = append(names, archive.Url)
	}
	if slices.Contains(names, address) {
		return forget(ctx, cluster, address)
	}
	own, err := namesAt(ctx, history, address)
	if own = slices.DeleteFunc(own, func(name string) bool { return !slices.Contains(names, name) }); len(own) == 0 {
		why := "the cluster knows of no archive there"
		if err != nil {
			why = err.Error()
		}
		return fmt.Errorf("%s: give one of the names that `status` shows, which are %q", why, names)
	}
	for _, name := range own {
		if err := forget(ctx, cluster, name); err != nil {
			return err
		}
	}
	return nil
}

func namesAt(ctx context.Context, history, address string) (names []string, err error) {
	at, err := bucket.Open(address)
	if err != nil {
		return nil, err
	}
	s := newShelf(at, history)
	ids, err := s.ids(ctx)
	for _, id := range ids {
		if name := s.nameWith(id); !strings.Contains(address, "#") || strings.HasSuffix(address, "#"+id) {
			names = append(names, name)
		}
	}
	return names, err
}

func forget(ctx context.Context, cluster Cluster, name string) error {
	return cluster.NoteArchive(ctx, &api.ArchiveNote{Url: name, Forget: true}, &sink{})
}
