// Package searchclient is the stores as package search sees them.
package searchclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/fairqueue"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

const (
	// pagesAtOnce bounds what one process asks of the stores: enough for one search of a cluster with the usual shards.
	pagesAtOnce = 12
	// A scan keeps its place for this many pages, so that in a burst searches end one by one, and not all at the last.
	pagesPerTurn = 16
)

// A Client serves every search of one process.
type Client struct {
	stores *storeclient.Client
	// Pages is where scans take turns. Its owner sets the tenants' weights.
	Pages  *fairqueue.Gate
	recent recent
}

// New returns a client that remembers nothing yet.
func New(stores *storeclient.Client) *Client {
	pages := fairqueue.NewGate(pagesAtOnce, fairqueue.Options{})
	pages.Runtime = stores.Runtime()
	return &Client{stores: stores, Pages: pages, recent: recent{turn: make(chan struct{}, 1)}}
}

// For returns a source that reads on a tenant's behalf. Scans borrow from its share of memory, and charge
// hears of the CPU time that they take, here and at the stores.
func (c *Client) For(tenant string, share memorypool.Share, charge func(time.Duration)) search.Source {
	return source{c, tenant, share, charge}
}

type source struct {
	*Client
	tenant string
	share  memorypool.Share
	charge func(time.Duration)
}

func (s source) Scan(ctx context.Context, version uint64, spec *pb.Search) (pages []*pb.ScanReply, err error) {
	var mutex sync.Mutex
	var taken atomic.Int64
	defer func() { s.share.Give(taken.Load()) }()
	keep := func(page *pb.ScanReply) error {
		size := int64(search.PageBytes(page))
		if err := s.share.Take(size); err != nil {
			return err
		} else if err := search.CheckResult(taken.Add(size)); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		pages = append(pages, page)
		return nil
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err = s.stores.Runtime().Each(s.stores.Shards(), func(shard int) error {
		request := &pb.ScanRequest{Tenant: s.tenant, Version: version, Shard: uint32(shard), Search: spec}
		err := s.scanShard(ctx, request, keep)
		if err != nil {
			fail(err)
		}
		return err
	})
	if err != nil {
		return nil, context.Cause(ctx) // the other shards' errors follow from it
	}
	return pages, nil
}

func (s source) scanShard(ctx context.Context, request *pb.ScanRequest, keep func(*pb.ScanReply) error) (err error) {
	for more := true; more && err == nil; more = len(request.Page) > 0 {
		if err = s.Pages.Acquire(ctx, s.tenant, 1); err == nil {
			err = s.scanTurn(ctx, request, keep)
			s.Pages.Release()
		}
	}
	return err
}

// scanTurn reads some pages, and leaves the request ready for the next. At the end its Page is empty.
func (s source) scanTurn(ctx context.Context, request *pb.ScanRequest, keep func(*pb.ScanReply) error) error {
	for range pagesPerTurn {
		page, err := s.stores.ScanPage(ctx, request)
		if err != nil {
			return err
		}
		s.charge(time.Duration(page.WorkUs) * time.Microsecond)
		if request.Page, err = page.NextPage, keep(page); err != nil || len(request.Page) == 0 {
			return err
		}
	}
	return nil
}

func (s source) Lookup(ctx context.Context, version uint64, paths []string) ([]*pb.Entry, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	return s.stores.At(s.tenant, version).Lookup(ctx, paths, true)
}

func (s source) Read(ctx context.Context, version uint64, file search.File, length uint64) ([]byte, error) {
	if length < file.Entry.Size {
		return s.stores.At(s.tenant, version).ReadRange(ctx, file.Path, file.Entry, 0, int(length))
	}
	return s.stores.At(s.tenant, version).ReadFile(ctx, file.Path, file.Entry)
}

func (s source) Worked(bytes, steps int) {
	const perFile = 200 * time.Nanosecond
	s.charge(perFile + time.Duration(bytes/2+steps))
}
