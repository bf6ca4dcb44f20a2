package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// pageBytes is the size at which a page of a list ends.
	pageBytes    = 32 << 20
	listingBytes = pageBytes / 4
	maxRead      = 16 << 20
)

func (g *gateway) GetHead(ctx context.Context, _ *api.Empty) (*api.Head, error) {
	position := callerOf(ctx).position
	return &api.Head{Version: position.Head, Position: position.Index}, nil
}

func (g *gateway) List(ctx context.Context, request *api.PathRequest) (*api.Listing, error) {
	v, err := g.viewAt(ctx, request.At)
	if err != nil {
		return nil, err
	}
	dir, entry, err := v.find(ctx, request.Path, false)
	if err != nil {
		return nil, err
	}
	listing := &api.Listing{Version: v.Version}
	if entry.Kind == pb.Entry_FILE {
		listing.Entries = append(listing.Entries, publicEntry(dir, entry))
		return listing, nil
	}
	after, err := parsePath(request.After)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	size := 0
	if err := roomForPage(ctx, size, listingBytes); err != nil {
		return nil, err
	}
	for entry, err := range v.Entries(ctx, dir, after) {
		if err := cmp.Or(err, roomForPage(ctx, size, listingBytes)); err != nil {
			return nil, err
		}
		if path := keys.Child(dir, entry.Name); v.shows(path, entry) {
			listing.Entries = append(listing.Entries, publicEntry(path, entry))
			if size += len(path) + 64; size >= listingBytes {
				listing.Next = api.QuotePath(entry.Name)
				break
			}
		}
	}
	return listing, nil
}

func (g *gateway) Read(ctx context.Context, request *api.PathRequest) (*api.File, error) {
	v, err := g.viewAt(ctx, request.At)
	if err != nil {
		return nil, err
	}
	if err := makeRoom(ctx, storeapi.SmallFile); err != nil {
		return nil, err
	}
	path, entry, err := v.find(ctx, request.Path, true)
	switch {
	case err != nil:
		return nil, err
	case entry.Kind != pb.Entry_FILE:
		return nil, invalid("%q is a directory", path)
	case entry.Size > maxRead:
		return nil, invalid("%q has %d bytes, and Read answers with at most %d: use Export", path, entry.Size, maxRead)
	}
	if err := makeRoom(ctx, entry.Size); err != nil {
		return nil, err
	}
	data, err := content(ctx, v.Snapshot, path, entry)
	return &api.File{Entry: publicEntry(path, entry), Data: data}, err
}

// streamFile hands over a file of any size in pieces. Each piece gets a patience of its own, and a slow visit uses none.
func streamFile(ctx context.Context, s storeclient.Snapshot, path string, file *pb.Entry, visit func([]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(readPatience, cancel)
	defer timer.Stop()
	return s.WriteTo(ctx, path, file, writerFunc(func(data []byte) (int, error) {
		timer.Stop()
		defer timer.Reset(readPatience)
		for piece := range slices.Chunk(data, batchBytes) {
			if err := visit(piece); err != nil {
				return 0, err
			}
		}
		return len(data), nil
	}))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// hashOf returns a file's SHA-256, which for a file with merged edits takes reading it.
func hashOf(ctx context.Context, s storeclient.Snapshot, path string, file *pb.Entry) ([]byte, error) {
	if file.Edits == 0 {
		return file.Body.GetSha256(), nil
	}
	hash := sha256.New()
	err := streamFile(ctx, s, path, file, func(data []byte) error {
		_, err := hash.Write(data)
		return err
	})
	return hash.Sum(nil), err
}
