package gateway

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// messageBytes is what a message counts for in a page, besides its size.
const messageBytes = 1024

// keyView checks a request for a key, and bounds its reads. Keys have the same text form as paths.
func (g *gateway) keyView(ctx context.Context, request *api.KeyRequest) (view, string, error) {
	return g.nameView(ctx, request, func(key string) string { return key })
}

// nameView is keyView for a name of which only a part counts towards the limit.
func (g *gateway) nameView(ctx context.Context, request *api.KeyRequest, counted func(string) string) (view, string, error) {
	key, err := api.UnquotePath(request.Key)
	if err != nil {
		return view{}, "", invalid("%v", err)
	}
	v, err := g.viewAt(ctx, request.At)
	if err == nil && request.At != nil && v.caller.operator {
		g.pin(v.caller, v.Version, pinLingers)() // a backup's next page
	}
	return v, key, cmp.Or(err, limits.Check("a key's length", int64(len(counted(strings.TrimPrefix(key, api.FullMailbox)))), limits.KeyLength))
}

func (g *gateway) GetCounter(ctx context.Context, request *api.KeyRequest) (*api.Counter, error) {
	v, key, err := g.keyView(ctx, request)
	if err != nil {
		return nil, err
	}
	return patiently(ctx, func(ctx context.Context) (*api.Counter, error) {
		value, err := v.Counter(ctx, key)
		return &api.Counter{Key: request.Key, Value: value.String()}, err
	})
}

func (g *gateway) GetContext(ctx context.Context, request *api.KeyRequest) (*api.ContextEntry, error) {
	v, key, err := g.keyView(ctx, request)
	if err != nil {
		return nil, err
	}
	if !v.caller.rules.CanAskContext(key) {
		return nil, denied("the context key %q is private to another tenant", key)
	}
	if err := makeRoom(ctx, limits.ValueSize); err != nil {
		return nil, err
	}
	return patiently(ctx, func(ctx context.Context) (*api.ContextEntry, error) {
		value, found, err := v.ContextGet(ctx, key)
		if err == nil && !found {
			err = notFound("the context key %q does not exist at version %d", key, v.Version)
		}
		return &api.ContextEntry{Key: request.Key, Value: v.caller.rules.ShownContext(key, value)}, err
	})
}

func (g *gateway) ListCounters(ctx context.Context, request *api.KeyRequest) (page *api.CounterList, err error) {
	page = &api.CounterList{}
	page.Version, page.Next, err = g.pageOfKeys(ctx, pb.Space_COUNTERS, request, func(key string, entry *pb.Entry) {
		page.Counters = append(page.Counters, &api.Counter{Key: key, Value: string(entry.Content)})
	})
	return page, err
}

func (g *gateway) ListContext(ctx context.Context, request *api.KeyRequest) (page *api.ContextList, err error) {
	page = &api.ContextList{}
	page.Version, page.Next, err = g.pageOfKeys(ctx, pb.Space_CONTEXT, request, func(key string, entry *pb.Entry) {
		shown := callerOf(ctx).rules.ShownContext(entry.Name, entry.Content)
		page.Entries = append(page.Entries, &api.ContextEntry{Key: key, Value: shown, Version: entry.Version})
	})
	return page, err
}

func (g *gateway) ListMailboxes(ctx context.Context, request *api.KeyRequest) (page *api.MailboxList, err error) {
	page = &api.MailboxList{}
	page.Version, page.Next, err = g.pageOfKeys(ctx, pb.Space_MAILBOXES, request, func(name string, entry *pb.Entry) {
		if entry.Oldest < entry.Next {
			page.Mailboxes = append(page.Mailboxes, name)
		}
	})
	return page, err
}

// seesKey reports whether the caller may read a context key, a counter or a mailbox.
func (c *caller) seesKey(space pb.Space, key string) bool {
	if space == pb.Space_MAILBOXES {
		_, readable := c.rules.Mailbox(c.roster.tenants, api.FullMailbox+key)
		return readable
	}
	return space != pb.Space_CONTEXT || c.rules.CanUseContext(key)
}

func (g *gateway) pageOfKeys(ctx context.Context, space pb.Space, request *api.KeyRequest, add func(key string, entry *pb.Entry)) (version uint64, next string, err error) {
	v, prefix, err := g.keyView(ctx, request)
	if err != nil {
		return 0, "", err
	}
	after, err := api.UnquotePath(request.After)
	if err != nil {
		return 0, "", invalid("%v", err)
	}
	size := 0
	if err := roomForPage(ctx, size, pageBytes); err != nil {
		return 0, "", err
	}
	entries := func(ctx context.Context) iter.Seq2[*pb.Entry, error] { return v.Keys(ctx, space, prefix, after, true) }
	err = patientlyEach(ctx, entries, func(entry *pb.Entry) error {
		if !v.caller.seesKey(space, entry.Name) {
			return nil
		}
		add(api.QuotePath(entry.Name), entry)
		if size += len(entry.Name) + len(entry.Content) + 16; size < pageBytes {
			return roomForPage(ctx, size, pageBytes)
		}
		next = api.QuotePath(entry.Name)
		return errPageFull
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return v.Version, next, err
}

func (g *gateway) ListMessages(ctx context.Context, request *api.KeyRequest) (*api.MessageList, error) {
	v, name, err := g.nameView(ctx, request, access.WithoutOwner)
	if err != nil {
		return nil, err
	}
	mailbox, readable := v.caller.rules.Mailbox(v.caller.roster.tenants, name)
	if mailbox == "" {
		return nil, notFound("there is no such tenant as the mailbox %q names", name)
	} else if !readable {
		return nil, denied("the mailbox %q is private to another tenant", mailbox)
	}
	if first, _, _ := strings.Cut(name, "/"); v.caller.operator && request.At != nil && request.After == "" && v.caller.roster.tenants[first] != nil && mailbox != name {
		// A listing of mailboxes gives this name for the tenant's, so a backup would save the wrong messages.
		return nil, invalid("%q may mean %q or %q: use one of those, and take backups with this version of the program", name, api.FullMailbox+name, api.FullMailbox+mailbox)
	}
	skip, err := strconv.ParseUint(cmp.Or(request.After, "0"), 10, 62)
	if err != nil {
		return nil, invalid("%q is not the end of an earlier page", request.After)
	}
	return patiently(ctx, func(ctx context.Context) (*api.MessageList, error) {
		page, size := &api.MessageList{Version: v.Version}, 0
		for size < pageBytes {
			if err := roomForPage(ctx, size, pageBytes); err != nil {
				return nil, err
			}
			messages, total, err := v.MessagesWithin(ctx, mailbox, int(skip), batchBytes/messageBytes, 1)
			if err != nil {
				return nil, err
			}
			for _, message := range messages {
				if size < pageBytes {
					page.Messages, size, skip = append(page.Messages, message), size+len(message)+messageBytes, skip+1
				}
			}
			if int(skip) >= total {
				return page, nil
			}
		}
		page.Next = strconv.FormatUint(skip, 10)
		return page, nil
	})
}
