package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A File is one put or deletion in an import.
type File struct {
	Path   string
	Delete bool
	// Mode is as in stat(2). Zero means a regular file with permissions 0644.
	Mode uint32
	// Data is the content or a link's target, unless Open is set.
	Data []byte
	// Open streams Size bytes of content.
	Open func() (io.ReadCloser, error)
	Size int64
	// ExpectSHA256, unless nil, makes the import conflict if the path has other content. Empty means no file.
	ExpectSHA256 []byte
	// Merge says that the content is a rewrite of the file at the header's base, which merges with later edits under its rule.
	Merge bool
	// Of two new files, the one with the higher Order gets the later modification time.
	Order uint32
	// Built says that it counts as written by a build tool.
	Built bool
	// FillsTarget and DirectoryChanged are as in api.Entry, for a file that is Built.
	FillsTarget, DirectoryChanged bool

	// unchanged says that the file is as the header's base has it. The import conflicts if it does not stay so.
	unchanged bool
}

// Import lands any number of files as one commit, which no reader sees half of. Deletions must come before
// the files that take their place. If a gateway fails, files is iterated again from the start.
// The result's receipt says whether the import committed.
//
// It keeps bytes, names, permissions up to 0777 and symbolic links. It refuses a path that is given twice, or that is under
// .git. After an export, send only what changed, and give the export's version as the header's base.
func (c *Client) Import(ctx context.Context, header *api.ImportHeader, files iter.Seq2[File, error]) (result *api.ImportResult, err error) {
	if header.GetBase() > 0 { // it may have been merged with the workspace, and need a rule's check
		if err := c.refuseOldCluster(ctx); err != nil {
			return nil, err
		}
	}
	header = resendable(header)
	err = c.untilNotLost(ctx, header.Id, func(s service, id string) (*api.Receipt, error) {
		result, err = tryImport(ctx, s, header, id, files)
		return result.GetReceipt(), err
	})
	return result, err
}

// resendable returns a copy of a header, for all the tries of one import.
func resendable(header *api.ImportHeader) *api.ImportHeader {
	header = cmp.Or(header, &api.ImportHeader{}).CloneVT()
	header.ResendKey, header.Try = NewID(), 0
	return header
}

// tryImport sends an import once more, under an id.
func tryImport(ctx context.Context, s service, header *api.ImportHeader, id string, files iter.Seq2[File, error]) (*api.ImportResult, error) {
	header.Try++
	return streamImport(ctx, s, func(send func(*api.ImportRequest) error) error { return sendImport(send, header, id, files) })
}

// streamImport makes one call, whose messages write sends.
func streamImport(ctx context.Context, s service, write func(send func(*api.ImportRequest) error) error) (*api.ImportResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.Import(ctx)
	if err != nil {
		return nil, err
	}
	// EOF means that the gateway has already answered.
	if err := write(stream.Send); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return stream.CloseAndReceive()
}

func sendImport(send func(*api.ImportRequest) error, header *api.ImportHeader, id string, files iter.Seq2[File, error]) error {
	sender := &importSender{send: send, batch: &api.ImportRequest{Header: &api.ImportHeader{}}}
	if header != nil {
		sender.batch.Header = header.CloneVT()
	}
	sender.batch.Header.Id = id
	return sender.sendAll(files)
}

// importSender packs files into messages.
type importSender struct {
	send  func(*api.ImportRequest) error
	batch *api.ImportRequest
	bytes int
}

func (s *importSender) sendAll(files iter.Seq2[File, error]) error {
	for file, err := range files {
		if err == nil {
			err = s.sendFile(file)
		}
		if err != nil {
			return err
		}
	}
	s.batch.Last = true
	return s.send(s.batch)
}

func (s *importSender) sendFile(file File) error {
	if file.unchanged {
		s.batch.FileReads = append(s.batch.FileReads, api.QuotePath(file.Path))
		return s.grow(len(file.Path))
	} else if file.Open == nil {
		file.Size = int64(len(file.Data))
	}
	if err := errors.Join(limits.CheckPath(file.Path), limits.Check("the size of "+file.Path, file.Size, limits.FileSize)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var content io.ReadCloser
	if file.Open != nil {
		var err error
		if content, err = file.Open(); err != nil {
			return err
		}
		defer content.Close()
	}
	piece := &api.ImportFile{
		Path: api.QuotePath(file.Path), Delete: file.Delete, Mode: file.Mode, Size: uint64(file.Size),
		ExpectSha256: file.ExpectSHA256, Merge: file.Merge, Order: file.Order, Built: file.Built,
		FillsTarget: file.FillsTarget, DirectoryChanged: file.DirectoryChanged,
	}
	for offset := int64(0); ; piece = (&api.ImportFile{}) {
		end := min(offset+batchBytes, file.Size)
		if content == nil {
			piece.Data = file.Data[offset:end]
		} else {
			piece.Data = make([]byte, end-offset)
			if count, err := io.ReadFull(content, piece.Data); err != nil {
				return fmt.Errorf("reading %q stopped at byte %d of %d: %s", file.Path, offset+int64(count), file.Size, err.Error())
			}
		}
		if err := s.add(piece); err != nil || end == file.Size {
			return err
		}
		offset = end
	}
}

func (s *importSender) add(piece *api.ImportFile) error {
	s.batch.Files = append(s.batch.Files, piece)
	return s.grow(len(piece.Path) + len(piece.Data))
}

// grow counts what has been added to the batch, and sends that once it is full.
func (s *importSender) grow(bytes int) error {
	if s.bytes += bytes + 32; s.bytes < batchBytes {
		return nil
	}
	full := s.batch
	s.batch, s.bytes = &api.ImportRequest{}, 0
	return s.send(full)
}
