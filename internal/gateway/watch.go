package gateway

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/gateway/historyid"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

const watchInterval = 25 * time.Millisecond

// Watch sends a message for each step that it takes, so a client always knows where to resume.
func (g *gateway) Watch(ctx context.Context, request *api.WatchRequest, stream *connect.ServerStream[api.CommitList]) error {
	v, err := g.viewAt(ctx, request.After)
	if err != nil {
		return err
	}
	path, err := parsePath(request.Path)
	if err != nil {
		return err
	}
	who, after := v.caller, v.Version
	history, err := g.historyOf(ctx, who)
	if err != nil {
		return err
	} else if history.Restored && who.history == "" && request.GetAfter() > 0 {
		return historyid.ChangedError{Now: history.Id}
	}
	for page := (&commitPage{}); ; {
		page.Next = after
		page.setHistory(history.Id)
		if err := accountOf(ctx).holdAnswer(page.bytes); err != nil {
			return err
		} else if err := stream.Send(&page.CommitList); err != nil {
			return err
		}
		accountOf(ctx).release(forReads)
		for who.position.Head == after {
			if !sleep.For(ctx, watchInterval) {
				return ctx.Err()
			}
			if who, err = g.refresh(ctx, who.token); err != nil {
				return err
			}
		}
		if page, err = g.commitsAfter(ctx, who, after, path); err != nil {
			return err
		}
		if after == 0 { // the first commit may be a restore's
			if history, err = g.historyOf(ctx, who); err != nil {
				return err
			}
		}
		after = page.Next
	}
}

var errPageFull = errors.New("the page is full")

func (g *gateway) commitsAfter(ctx context.Context, who *caller, after uint64, path string) (*commitPage, error) {
	page := &commitPage{request: &api.LogRequest{Limit: maxLogLimit}}
	if err := page.makeRoom(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	page.Next = min(who.position.Head, after+keys.HistoryBlock)
	err := g.commits(ctx, who, after+1, page.Next, path, func(commit *api.Commit) error {
		if page.add(commit); page.full() {
			page.Next = commit.Version
			return errPageFull
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return page, err
}
