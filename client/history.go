package client

import (
	"context"
	"fmt"

	"github.com/branchyard/branchyard/api"
)

// History returns the head, and the id of the history that it is a version of. Save that id with any version.
func (c *Client) History(ctx context.Context) (*api.History, error) {
	return unary(ctx, c, service.GetHistory, &api.Empty{})
}

type historyKey struct{}

// InHistory returns a context whose calls fail with ErrHistoryChanged unless the cluster has the history with this id.
func InHistory(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, historyKey{}, id)
}

func historyIn(ctx context.Context) string {
	id, _ := ctx.Value(historyKey{}).(string)
	return id
}

// Log returns up to limit commits that changed anything at or under path, newest first. Zero means all that are kept.
func (c *Client) Log(ctx context.Context, path string, at *uint64, limit int) ([]*api.Commit, error) {
	return c.LogWith(ctx, &api.LogRequest{Path: api.QuotePath(path), At: at}, limit)
}

// LogWith is Log with all of the request's options but its limit. If that asks for the commits after a version or
// since a time, and some of those are no longer kept, the rest come with ErrIncomplete.
func (c *Client) LogWith(ctx context.Context, request *api.LogRequest, limit int) ([]*api.Commit, error) {
	list, err := c.LogList(ctx, request, limit)
	if list.GetKeptFrom() > 0 && (request.After > 0 || request.SinceUnixNs != nil) && (limit == 0 || len(list.Commits) < limit) {
		err = fmt.Errorf("%w: the commits before version %d are no longer kept", ErrIncomplete, list.KeptFrom)
	}
	return list.GetCommits(), err
}

// LogList is LogWith, but says in the list's Next and KeptFrom what it leaves out.
func (c *Client) LogList(ctx context.Context, request *api.LogRequest, limit int) (*api.CommitList, error) {
	var commits []*api.Commit
	for request = request.CloneVT(); ; {
		if request.Limit = 1000; limit > 0 {
			request.Limit = uint32(min(limit-len(commits), 1000))
		}
		page, err := unary(ctx, c, service.Log, request)
		if err != nil {
			return nil, err
		}
		commits, request.At = append(commits, page.Commits...), &page.Next
		if page.Next == 0 || limit > 0 && len(commits) >= limit {
			page.Commits = commits
			return page, nil
		}
	}
}

// Watch hands visit every commit after a version that changed anything at or under path, in order, with no gap or
// repeat. It returns when ctx ends or visit fails, or with ErrHistoryChanged if the cluster is restored meanwhile.
// To go on after a commit later, give its History to InHistory. A cluster that was restored insists on that.
func (c *Client) Watch(ctx context.Context, path string, after *uint64, visit func(*api.Commit) error) error {
	r, held := &retrier{client: c}, historyIn(ctx)
	return r.do(ctx, func(s service) error {
		request := &api.WatchRequest{Path: api.QuotePath(path), After: after}
		return receive(InHistory(ctx, held), r, s, service.Watch, request, func(list *api.CommitList) error {
			if after = &list.Next; list.Next > 0 && list.History != "" { // release 0.5 names none
				held = list.History
			}
			for _, commit := range list.Commits {
				if err := visit(commit); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
