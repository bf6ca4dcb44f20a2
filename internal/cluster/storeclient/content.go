package storeclient

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var errWrongHash = errors.New("the content does not match its hash")

// A block is one page of a body, named by the body's hash so that equal files share it.
type block struct {
	sha256 string
	number uint64
}

func checkHash(data []byte, body *pb.Body) error {
	if sum := sha256.Sum256(data); uint64(len(data)) != body.GetSize() || len(data) > 0 && !bytes.Equal(sum[:], body.Sha256) {
		return errWrongHash
	}
	return nil
}

func checkContent(entry *pb.Entry) error {
	if !entry.HasContent {
		return nil
	}
	return checkHash(entry.Content, entry.Body)
}

// page reads one page of something that has size bytes. If that is all of a body, it checks the hash.
// A part of a larger one is covered by the store's checksum until the caller has read it all.
func (c *Client) page(ctx context.Context, request *pb.ReadRequest, size, number uint64, body *pb.Body) ([]byte, error) {
	request.Offset = number * storeapi.PageSize
	request.Length = uint32(min(size-request.Offset, storeapi.PageSize))
	reply, err := ask(ctx, c, storeapi.Read, int(request.Shard), request, func(reply *pb.ReadReply) error {
		if want := uint64(request.Length); uint64(len(reply.Data)) != want {
			return fmt.Errorf("it sent %d bytes, not %d", len(reply.Data), want)
		} else if body != nil && want == size {
			return checkHash(reply.Data, body)
		}
		return nil
	})
	return reply.GetData(), err
}

// filePage reads one page of a file. It may come from the cache, and with keep set goes there.
func (s Snapshot) filePage(ctx context.Context, path string, file *pb.Entry, number uint64, keep bool) (data []byte, err error) {
	body, key := file.Body, block{string(file.Body.GetSha256()), number}
	if file.Edits > 0 {
		body, key.sha256 = nil, fmt.Sprintf("%32d %s", file.Version, path) // longer than any hash
	}
	if data = s.client.blocks.get(key); data != nil {
		return data, nil
	}
	shard, err := s.client.shardOf(ctx, pb.Space_PATHS, path)
	if err != nil {
		return nil, err
	}
	request := &pb.ReadRequest{Tenant: s.Tenant, Shard: uint32(shard), Path: path, Version: file.Version}
	if data, err = s.client.page(ctx, request, file.Size, number, body); err != nil {
		return nil, fmt.Errorf("read %q: %w", path, err)
	} else if keep {
		s.client.blocks.put(key, data, len(data))
	}
	return data, nil
}

// pages yields all of something in order, asking for a few pages ahead, and checks a body's hash at the end.
func (c *Client) pages(ctx context.Context, size uint64, body *pb.Body, read func(context.Context, uint64) ([]byte, error)) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if size <= storeapi.PageSize {
			if size > 0 {
				yield(read(ctx, 0))
			}
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		const ahead = 4
		count, hash := (size+storeapi.PageSize-1)/storeapi.PageSize, sha256.New()
		type page struct {
			data []byte
			err  error
			done chan struct{}
		}
		var pending []*page
		for next := uint64(0); next < count || len(pending) > 0; pending = pending[1:] {
			for ; next < count && len(pending) < ahead; next++ {
				result, number := &page{done: make(chan struct{})}, next
				pending = append(pending, result)
				c.runtime.Go(func() {
					result.data, result.err = read(ctx, number)
					close(result.done)
				})
			}
			result := pending[0]
			c.runtime.Receive(context.Background(), result.done) // the read ends with ctx
			if !yield(result.data, result.err) || result.err != nil {
				return
			} else if body != nil {
				hash.Write(result.data)
			}
		}
		if body != nil && !bytes.Equal(hash.Sum(nil), body.Sha256) {
			yield(nil, errWrongHash)
		}
	}
}

func (s Snapshot) filePages(ctx context.Context, path string, file *pb.Entry) iter.Seq2[[]byte, error] {
	body := file.Body
	if file.Edits > 0 {
		body = nil
	}
	return s.client.pages(ctx, file.Size, body, func(ctx context.Context, number uint64) ([]byte, error) {
		return s.filePage(ctx, path, file, number, file.Size <= storeapi.PageSize)
	})
}

func join(size uint64, pages iter.Seq2[[]byte, error]) (content []byte, err error) {
	for data, err := range pages {
		switch {
		case err != nil:
			return nil, err
		case uint64(len(data)) == size:
			return data, nil
		case content == nil:
			content = make([]byte, 0, size)
		}
		content = append(content, data...)
	}
	return content, nil
}

// ReadFile returns the whole content of the file that Lookup, List or Versions found at path.
func (s Snapshot) ReadFile(ctx context.Context, path string, file *pb.Entry) ([]byte, error) {
	if file.HasContent {
		return file.Content, nil
	} else if file.Edits > 0 {
		content, err := s.Rope(ctx, path, file)
		return content.Bytes(), err
	}
	return join(file.Size, s.filePages(ctx, path, file))
}

// ReadRange returns up to length bytes of that file from offset, fewer only at its end.
func (s Snapshot) ReadRange(ctx context.Context, path string, file *pb.Entry, offset int64, length int) ([]byte, error) {
	start := min(uint64(max(offset, 0)), file.Size)
	end := start + min(uint64(max(length, 0)), file.Size-start)
	if file.HasContent || start == end {
		return file.Content[min(start, uint64(len(file.Content))):min(end, uint64(len(file.Content)))], nil
	} else if file.Edits > 0 && (start == 0 || s.client.hasRopes(path, file)) { // one that has left the cache since would only do so again
		content, err := s.Rope(ctx, path, file)
		if err != nil {
			return nil, err
		}
		return content.Slice(int64(start), int64(end-start)), nil
	}
	return join(end-start, func(yield func([]byte, error) bool) {
		for at := start; at < end; {
			data, err := s.filePage(ctx, path, file, at/storeapi.PageSize, true)
			if err == nil {
				data = data[at%storeapi.PageSize:]
				data = data[:min(uint64(len(data)), end-at)]
			}
			if at += uint64(len(data)); !yield(data, err) || err != nil {
				return
			}
		}
	})
}

// HasRange reports whether the pages that ReadRange needs are cached. It says no for any file that has edits.
func (s Snapshot) HasRange(file *pb.Entry, offset int64, length int) bool {
	end := min(uint64(offset)+uint64(length), file.Size)
	for number := uint64(offset) / storeapi.PageSize; number*storeapi.PageSize < end; number++ {
		if s.client.blocks.get(block{string(file.Body.GetSha256()), number}) == nil {
			return false
		}
	}
	return file.Edits == 0
}

// WriteTo streams that file to w, and fails at the end if its hash is wrong.
func (s Snapshot) WriteTo(ctx context.Context, path string, file *pb.Entry, w io.Writer) error {
	if file.HasContent {
		_, err := w.Write(file.Content)
		return err
	}
	for data, err := range s.filePages(ctx, path, file) {
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RunBody returns the bytes of an ended run's End.Output or End.KeptChanges, as Receipt gave them. A nil body has none.
func (c *Client) RunBody(ctx context.Context, tenant, run string, body *pb.Body) ([]byte, error) {
	if body.GetSnapshot() != "" {
		return c.explored(ctx, tenant, body)
	}
	if body.GetSerial() == 0 {
		if uint64(len(body.GetInline())) == body.GetSize() {
			return body.GetInline(), nil
		}
		return nil, errors.New("the history does not hold a run's inline bodies: get them with its receipt")
	}
	shard, err := c.shardOf(ctx, pb.Space_CONTEXT, run)
	if err != nil {
		return nil, err
	}
	return join(body.Size, c.pages(ctx, body.Size, body, func(ctx context.Context, number uint64) ([]byte, error) {
		return c.page(ctx, &pb.ReadRequest{Tenant: tenant, Shard: uint32(shard), Body: body, Run: run}, body.Size, number, body)
	}))
}
