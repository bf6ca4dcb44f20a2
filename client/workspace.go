package client

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/branchyard/branchyard/api"
)

// Head returns the newest version. In the other calls, a nil version means the head.
func (c *Client) Head(ctx context.Context) (uint64, error) {
	head, err := unary(ctx, c, service.GetHead, &api.Empty{})
	return head.GetVersion(), err
}

// List returns a directory's entries sorted by name, or the one file at path. The root is "".
func (c *Client) List(ctx context.Context, path string, at *uint64) (*api.Listing, error) {
	all := &api.Listing{}
	for {
		page, err := unary(ctx, c, service.List, &api.PathRequest{Path: api.QuotePath(path), At: at, After: all.Next})
		if err != nil {
			return nil, err
		}
		all.Version, all.Entries, all.Next, at = page.Version, append(all.Entries, page.Entries...), page.Next, &page.Version
		if page.Next == "" {
			return all, nil
		}
	}
}

// ReadFile returns a file's content or a link's target.
func (c *Client) ReadFile(ctx context.Context, path string, at *uint64) ([]byte, error) {
	var content bytes.Buffer
	err := c.Cat(ctx, path, at, &content)
	return content.Bytes(), err
}

// Cat streams a file of any size to w.
func (c *Client) Cat(ctx context.Context, path string, at *uint64, w io.Writer) error {
	var received, written int
	_, err := c.export(ctx, &api.ExportRequest{Path: api.QuotePath(path), At: at, OneFile: true}, func(file *api.File) error {
		if file.Entry != nil {
			received = 0
		}
		repeated := min(written-received, len(file.Data))
		count, err := w.Write(file.Data[repeated:])
		received, written = received+len(file.Data), written+count
		return err
	})
	return err
}

// Walk hands each file of a snapshot to visit once, in no particular order, and returns the snapshot's version.
func (c *Client) Walk(ctx context.Context, request *api.ExportRequest, visit func(path string, file *api.File) error) (uint64, error) {
	seen := map[string]bool{}
	var current *api.File
	return c.export(ctx, request, func(piece *api.File) error {
		if piece.Entry != nil {
			current = piece
		} else {
			current.Data = append(current.Data, piece.Data...)
		}
		if seen[current.Entry.Path] || !request.EntriesOnly && uint64(len(current.Data)) < current.Entry.Size {
			return nil
		}
		seen[current.Entry.Path] = true
		path, err := api.UnquotePath(current.Entry.Path)
		if err != nil {
			return err
		}
		return visit(path, current)
	})
}

// export hands over a snapshot's pieces. After a failure it starts again, at the same version.
func (c *Client) export(ctx context.Context, request *api.ExportRequest, visit func(*api.File) error) (uint64, error) {
	r, request := &retrier{client: c, fromNothing: true}, request.CloneVT()
	err := r.do(ctx, func(s service) error {
		started := false
		return receive(ctx, r, s, service.Export, request, func(batch *api.FileBatch) error {
			request.At = &batch.Version
			for _, file := range batch.Files {
				if started = started || file.Entry != nil; !started {
					return fmt.Errorf("the gateway sent content that belongs to no file")
				}
				if err := visit(file); err != nil {
					return err
				}
			}
			return nil
		})
	})
	return request.GetAt(), err
}

// Replay hands visit, once each and in order, what the versions above after and up to last did to files.
func (c *Client) Replay(ctx context.Context, after, last uint64, visit func(*api.FileChange) error) error {
	return c.ReplayWith(ctx, &api.ReplayRequest{After: after, Last: last}, visit)
}

// ReplayWith is Replay with all of the request's options.
func (c *Client) ReplayWith(ctx context.Context, request *api.ReplayRequest, visit func(*api.FileChange) error) error {
	request = request.CloneVT()
	r, visited := &retrier{client: c}, 0 // of the first version above after that has any
	return r.do(ctx, func(s service) error {
		repeats := visited
		return receive(ctx, r, s, service.Replay, request, func(batch *api.ReplayBatch) error {
			for _, change := range batch.Changes {
				if repeats > 0 {
					repeats--
					continue
				}
				if visited++; change.Commit != nil {
					request.After, visited = change.Version, 0
				}
				if err := visit(change); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// Counter returns a counter's value in decimal. One that was never added to is "0".
func (c *Client) Counter(ctx context.Context, key string, at *uint64) (string, error) {
	counter, err := unary(ctx, c, service.GetCounter, &api.KeyRequest{Key: api.QuotePath(key), At: at})
	return counter.GetValue(), err
}

// Context returns the value of a context key, or ErrNotFound.
func (c *Client) Context(ctx context.Context, key string, at *uint64) ([]byte, error) {
	entry, err := unary(ctx, c, service.GetContext, &api.KeyRequest{Key: api.QuotePath(key), At: at})
	return entry.GetValue(), err
}

// Counters returns the counters whose keys start with prefix, sorted.
func (c *Client) Counters(ctx context.Context, prefix string, at *uint64) ([]*api.Counter, error) {
	return pages(ctx, c, service.ListCounters, prefix, at, func(page *api.CounterList) ([]*api.Counter, uint64, string) {
		return page.Counters, page.Version, page.Next
	})
}

// ListContext returns the context entries whose keys start with prefix, sorted.
func (c *Client) ListContext(ctx context.Context, prefix string, at *uint64) ([]*api.ContextEntry, error) {
	return pages(ctx, c, service.ListContext, prefix, at, func(page *api.ContextList) ([]*api.ContextEntry, uint64, string) {
		return page.Entries, page.Version, page.Next
	})
}

// Messages returns a mailbox's messages, oldest first, and consumes none.
func (c *Client) Messages(ctx context.Context, mailbox string, at *uint64) ([][]byte, error) {
	return pages(ctx, c, service.ListMessages, mailbox, at, func(page *api.MessageList) ([][]byte, uint64, string) {
		return page.Messages, page.Version, page.Next
	})
}

// HasMessage reports whether a mailbox holds any message now.
func (c *Client) HasMessage(ctx context.Context, mailbox string) (bool, error) {
	page, err := unary(ctx, c, service.ListMessages, &api.KeyRequest{Key: api.QuotePath(mailbox)})
	return len(page.GetMessages()) > 0, err
}

// Mailboxes returns the full names of the mailboxes that have messages, and that the caller may read.
// They are in the text form of api.QuotePath.
func (c *Client) Mailboxes(ctx context.Context, at *uint64) ([]string, error) {
	return pages(ctx, c, service.ListMailboxes, "", at, func(page *api.MailboxList) ([]string, uint64, string) {
		return page.Mailboxes, page.Version, page.Next
	})
}

// pages reads every page of a list at the version of its first.
func pages[Page, Item any](ctx context.Context, c *Client, method func(service, context.Context, *api.KeyRequest) (*Page, error),
	key string, at *uint64, open func(*Page) (items []Item, version uint64, next string),
) ([]Item, error) {
	var all []Item
	request := &api.KeyRequest{Key: api.QuotePath(key), At: at}
	for {
		page, err := unary(ctx, c, method, request)
		if err != nil {
			return nil, err
		}
		items, version, next := open(page)
		all = append(all, items...)
		if next == "" {
			return all, nil
		}
		request.At, request.After = &version, next
	}
}
