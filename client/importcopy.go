package client

import (
	"context"
	"errors"

	"github.com/branchyard/branchyard/client/internal/exported"
)

// noteCopy gives a folder that has no note one of its own, if it is a copy of an export or another user's. It reports whether it did.
func (c *Client) noteCopy(ctx context.Context, local *tree, history *lineage) (bool, error) {
	own, hashed := local.paths(), map[string]exported.File{}
	folder := &exported.Candidate{Folder: local.root.Name(), Dir: local.options.Prefix, Counts: history.has}
	folder.FileAt = func(name string) (_ exported.File, err error) {
		if _, done := hashed[name]; !done && own[name] {
			hashed[name], err = local.fileAt(name)
		}
		return hashed[name], err
	}
	var files map[string]exported.File
	var err error
	header := folder.Mark()
	if header != nil {
		files, err = c.filesOfExport(ctx, local, header, history)
	} else {
		header, files, err = folder.Likeness()
	}
	if header == nil || err != nil {
		return false, err
	}
	return true, exported.Record(folder.Folder, folder.Dir, *header, files)
}

// filesOfExport asks the cluster what an export gave. After `retain` or a restore it may not know.
func (c *Client) filesOfExport(ctx context.Context, local *tree, header *exported.Header, history *lineage) (map[string]exported.File, error) {
	files := map[string]exported.File{}
	then, err := c.fingerprintsAt(ctx, local.options.Prefix, header.Version)
	if history.wasRestoredFrom(header) || errors.Is(err, ErrInvalid) {
		for name := range local.present {
			files[name] = exported.Unknown
		}
		return files, nil
	}
	for name, file := range then {
		files[name] = file.file()
	}
	return files, err
}
