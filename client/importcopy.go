package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client/internal/exported"
)

// noteCopy gives a folder that has no note one of its own, if it is a copy of an export or another user's. It reports whether it did.
func (c *Client) noteCopy(ctx context.Context, local *tree, history *lineage) (bool, error) {
	folder := &exported.Candidate{Folder: local.root.Name(), Dir: local.options.Prefix, Counts: history.has}
	var files map[string]exported.File
	var err error
	header := folder.Mark()
	if header != nil {
		files, err = c.filesOfExport(ctx, local, header, history)
	} else {
		header, files, err = c.guessExport(ctx, local, folder, history)
	}
	if header == nil || err != nil {
		return false, err
	}
	return true, exported.Record(folder.Folder, folder.Dir, *header, files)
}

// filesOfExport asks the cluster what an export gave. After `retain` or a restore it may not know.
func (c *Client) filesOfExport(ctx context.Context, local *tree, header *exported.Header, history *lineage) (map[string]exported.File, error) {
	then, err := c.fingerprintsAt(ctx, local.options.Prefix, header.Version)
	if history.wasRestoredFrom(header) || errors.Is(err, ErrInvalid) {
		files := map[string]exported.File{}
		for name := range local.present {
			files[name] = exported.Unknown
		}
		return files, nil
	}
	return exportedFiles(then), err
}

// exports notes an export in the cluster, or lists those. A gateway of release 0.5 knows of none.
func (c *Client) exports(ctx context.Context, request *api.ExportsRequest) ([]*api.Exported, error) {
	list, err := unary(ctx, c, func(s service, ctx context.Context, request *api.ExportsRequest) (*api.ExportList, error) {
		list, err := s.Exports(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return nil, nil
		}
		return list, err
	}, request)
	return list.GetExports(), err
}
