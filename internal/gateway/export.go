package gateway

import (
	"context"
	"iter"
	"sync"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (g *gateway) Export(ctx context.Context, request *api.ExportRequest, stream *connect.ServerStream[api.FileBatch]) error {
	v, err := g.viewAt(ctx, request.At)
	if err != nil {
		return err
	}
	if err := makeRoom(ctx, storeapi.SmallFile); err != nil {
		return err
	}
	path, entry, err := v.find(ctx, request.Path, !request.EntriesOnly)
	if err != nil {
		return err
	}
	if entry.Kind != pb.Entry_FILE && request.OneFile {
		return invalid("%q is a directory", path)
	}
	if entry.Kind != pb.Entry_FILE || entry.Size > batchBytes {
		transfers := &g.quotas.of(v.caller.owner()).transfers
		if err := transfers.enter(); err != nil {
			return err
		}
		defer transfers.leave()
		// Otherwise a slow client would be broken off for the first read's room.
		accountOf(ctx).release(forReads)
		if v.Version > 0 { // or it is empty
			defer g.pin(v.caller, v.Version, pinLingers)()
		}
	} else if err := makeRoom(ctx, entry.Size); err != nil {
		return err
	}
	e := &export{view: v, stream: stream, entriesOnly: request.EntriesOnly}
	if entry.Kind == pb.Entry_FILE {
		err = e.file(ctx, path, entry, false)
	} else {
		err = walkDirs(ctx, path, e.dir)
	}
	if err == nil {
		err = e.flush()
	}
	if err != nil {
		g.pin(v.caller, v.Version, resumeGrace)()
	}
	return err
}

// An export packs files into a stream's messages.
type export struct {
	view
	stream      *connect.ServerStream[api.FileBatch]
	entriesOnly bool

	mutex sync.Mutex
	files []*api.File
	bytes int
}

func (e *export) dir(ctx context.Context, dir string, descend func(string) error) error {
	entries := func(ctx context.Context) iter.Seq2[*pb.Entry, error] {
		if e.entriesOnly {
			return e.Entries(ctx, dir, "")
		}
		return e.EntriesWithContent(ctx, dir)
	}
	changed := sync.OnceValues(func() (bool, error) { return e.changedSinceBuilt(ctx, dir) })
	return patientlyEach(ctx, entries, func(entry *pb.Entry) error {
		switch path := keys.Child(dir, entry.Name); {
		case !e.shows(path, entry):
			return nil
		case entry.Kind == pb.Entry_FILE && entry.Age.GetBuilt():
			dirChanged, err := changed()
			if err != nil {
				return err
			}
			return e.file(ctx, path, entry, dirChanged)
		case entry.Kind == pb.Entry_FILE:
			return e.file(ctx, path, entry, false)
		default:
			return descend(path)
		}
	})
}

// changedSinceBuilt asks the removed names too, which a backup leaves out.
func (e *export) changedSinceBuilt(ctx context.Context, dir string) (bool, error) {
	var folder filetime.Folder
	names := func(ctx context.Context) iter.Seq2[*pb.Entry, error] { return e.EntriesEver(ctx, dir) }
	err := patientlyEach(ctx, names, func(entry *pb.Entry) error {
		if entry.StandsForRemoved || e.caller.rules.CanSee(keys.Child(dir, entry.Name)) {
			folder.Add(entry)
		}
		return nil
	})
	return folder.ChangedSinceBuilt(), err
}

func (e *export) file(ctx context.Context, path string, entry *pb.Entry, dirChanged bool) (err error) {
	file := &api.File{Entry: publicEntry(path, entry)}
	file.Entry.DirectoryChanged = dirChanged
	switch {
	case e.entriesOnly:
		file.Entry.Sha256, err = hashOf(ctx, e.Snapshot, path, entry)
	case entry.Size <= batchBytes:
		file.Data, err = content(ctx, e.Snapshot, path, entry)
	}
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.add(file); err != nil || e.entriesOnly || entry.Size <= batchBytes {
		return err
	}
	return streamFile(ctx, e.Snapshot, path, entry, func(data []byte) error {
		e.files = append(e.files, &api.File{Data: data})
		return e.flush()
	})
}

func (e *export) add(file *api.File) error {
	e.files = append(e.files, file)
	if e.bytes += len(file.Entry.Path) + len(file.Data) + 64; e.bytes < batchBytes {
		return nil
	}
	return e.flush()
}

func (e *export) flush() error {
	batch := &api.FileBatch{Version: e.Version, Files: e.files}
	e.files, e.bytes = nil, 0
	return e.stream.Send(batch)
}
