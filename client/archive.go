package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
)

// These calls serve `branchyard archive`, and need the operator's token.

// An ArchiveSink takes the records of one answer.
type ArchiveSink interface {
	// Begin comes before each try, and drops the records of the last.
	Begin()
	Add(record []byte) error
}

// NoteArchive tells the cluster of an archive, and gives the cluster's position.
func (c *Client) NoteArchive(ctx context.Context, note *api.ArchiveNote, sink ArchiveSink) error {
	return readArchive(ctx, c, service.NoteArchive, note, sink)
}

// ReadArchiveLog gives the next stretch of the history.
func (c *Client) ReadArchiveLog(ctx context.Context, request *api.ArchiveLogRequest, sink ArchiveSink) error {
	return readArchive(ctx, c, service.ReadArchiveLog, request, sink)
}

// ReadArchivePage gives the next page of a shard.
func (c *Client) ReadArchivePage(ctx context.Context, request *api.ArchivePageRequest, sink ArchiveSink) error {
	return readArchive(ctx, c, service.ReadArchivePage, request, sink)
}

func readArchive[Request any](ctx context.Context, c *Client,
	method func(service, context.Context, *Request) (*connect.ServerStreamForClient[api.ArchiveRecords], error),
	request *Request, sink ArchiveSink,
) error {
	r := &retrier{client: c}
	return r.do(ctx, func(s service) error {
		sink.Begin()
		return receive(ctx, r, s, method, request, func(message *api.ArchiveRecords) error {
			for _, record := range message.Records {
				if err := sink.Add(record); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
