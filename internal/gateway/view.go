package gateway

import (
	"context"
	"iter"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// readPatience bounds each read from the stores, which may queue behind other tenants' work.
const readPatience = 15 * time.Second

// A view is one snapshot as one caller may see it.
type view struct {
	storeclient.Snapshot
	caller *caller
}

// viewAt returns the caller's view of a version, or of the head.
func (g *gateway) viewAt(ctx context.Context, at *uint64) (view, error) {
	who := callerOf(ctx)
	version := who.position.Head
	if at != nil {
		if *at > version {
			return view{}, invalid("there is no version %d yet: the head is %d", *at, version)
		}
		version = *at
	} else if who.position.Error != "" { // the head is not the newest version
		return view{}, unavailable("%s", who.position.Error)
	}
	return view{g.stores.At(who.tenant, version), who}, nil
}

// patiently bounds one read from the stores.
func patiently[T any](ctx context.Context, read func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patienceOf(ctx))
	defer cancel()
	return read(ctx)
}

// patientlyEach visits the items of a long read. Each gets a patience of its own, and a slow visit uses none.
func patientlyEach[T any](ctx context.Context, read func(context.Context) iter.Seq2[T, error], visit func(T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(patienceOf(ctx), cancel)
	defer timer.Stop()
	for item, err := range read(ctx) {
		if timer.Stop(); err == nil {
			err = visit(item)
		}
		if err != nil {
			return err
		}
		timer.Reset(patienceOf(ctx))
	}
	return nil
}

func lookup(ctx context.Context, s storeclient.Snapshot, paths []string, content bool) ([]*pb.Entry, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	return patiently(ctx, func(ctx context.Context) ([]*pb.Entry, error) { return s.Lookup(ctx, paths, content) })
}

// content returns a whole file, which must be of a size that suits memory.
func content(ctx context.Context, s storeclient.Snapshot, path string, file *pb.Entry) ([]byte, error) {
	if file.HasContent {
		return file.Content, nil
	}
	return patiently(ctx, func(ctx context.Context) ([]byte, error) { return s.ReadFile(ctx, path, file) })
}

// parsePath reads a path's text form. The root is "".
func parsePath(text string) (string, error) {
	path, err := api.UnquotePath(text)
	if err != nil {
		return "", invalid("%v", err)
	}
	if path = strings.TrimSuffix(path, "/"); path == "" || path == "." {
		return "", nil
	}
	return path, limits.CheckPath(path)
}

// find returns the file or directory that a request names.
func (v view) find(ctx context.Context, text string, withContent bool) (string, *pb.Entry, error) {
	path, err := parsePath(text)
	if err != nil || path == "" {
		return "", &pb.Entry{Kind: pb.Entry_DIRECTORY}, err
	}
	forbidden := denied("the tenant %q may not read %q", v.caller.tenant, path)
	if !v.caller.rules.CanSee(path) {
		return "", nil, forbidden
	}
	entries, err := lookup(ctx, v.Snapshot, []string{path}, withContent)
	switch {
	case err != nil:
		return "", nil, err
	case entries[0].Kind == pb.Entry_MISSING:
		return "", nil, notFound("%q does not exist at version %d", path, v.Version)
	case !v.shows(path, entries[0]):
		return "", nil, forbidden
	}
	return path, entries[0], nil
}

// shows reports whether the caller may read a file, or anything under a directory.
func (v view) shows(path string, entry *pb.Entry) bool {
	if entry.Kind == pb.Entry_DIRECTORY {
		return v.caller.rules.CanSee(path)
	}
	return v.caller.rules.CanRead(path)
}

func publicEntry(path string, entry *pb.Entry) *api.Entry {
	public := &api.Entry{Path: api.QuotePath(path), Mode: entry.Mode, Size: entry.Size, Version: entry.Version, MtimeNs: entry.MtimeNs}
	if entry.Kind == pb.Entry_FILE {
		public.Built, public.Place = entry.Age.GetBuilt(), uint64(filetime.StampOf(entry).Place)
		public.FillsTarget = entry.Age.GetFillsTarget()
	}
	if entry.Kind == pb.Entry_DIRECTORY {
		public.Mode = syscall.S_IFDIR | 0o755
	} else if entry.Edits == 0 {
		public.Sha256 = entry.Body.GetSha256()
	}
	return public
}

// walkParallelism is how many directories one walk reads at once.
const walkParallelism = 16

// walkDirs visits root and each directory that a visit passes to descend, from several goroutines at once.
func walkDirs(ctx context.Context, root string, visit func(ctx context.Context, dir string, descend func(string) error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(walkParallelism)
	var descend func(dir string) error
	descend = func(dir string) error {
		if group.TryGo(func() error { return visit(ctx, dir, descend) }) {
			return nil
		}
		return visit(ctx, dir, descend)
	}
	group.Go(func() error { return visit(ctx, root, descend) })
	return group.Wait()
}
