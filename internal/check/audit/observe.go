package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

// browse reads snapshots through one gateway until ctx ends: mostly the head, and sometimes an earlier version.
func (l *load) browse(ctx context.Context, gateway *client.Client) {
	var newest uint64
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		var at *uint64
		if newest > firstLoadVersion && rand.IntN(4) == 0 {
			at = new(firstLoadVersion + rand.Uint64N(newest-firstLoadVersion))
		}
		newest = max(newest, l.snapshot(gateway, sharedAreas[rand.IntN(len(sharedAreas))], at).Version)
	}
}

// firstLoadVersion is the first version in which all that prepare makes exists.
const firstLoadVersion = 3

// snapshot records one area at a version, or at the head.
func (l *load) snapshot(cluster *client.Client, area string, at *uint64) *event {
	e := &event{Kind: kindSnapshot, Sent: time.Now(), Area: area, Past: at != nil, Values: map[string]string{}}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	err := readArea(ctx, cluster, e, at)
	if errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		return &event{} // no answer is not a wrong answer
	}
	l.add(e, err)
	return e
}

func readArea(ctx context.Context, cluster *client.Client, e *event, at *uint64) (err error) {
	if !slices.Contains([]string{"counter", "context", "mailbox"}, e.Area) {
		e.Version, err = cluster.Walk(ctx, &api.ExportRequest{Path: e.Area, At: at}, func(path string, file *api.File) error {
			e.Values[path] = abridge(string(file.Data))
			return nil
		})
		return err
	}
	if at != nil {
		e.Version = *at
	} else if e.Version, err = cluster.Head(ctx); err != nil {
		return err
	}
	switch e.Area {
	case "counter":
		counters, err := cluster.Counters(ctx, "", &e.Version)
		for _, counter := range counters {
			e.Values[counter.Key] = counter.Value
		}
		return err
	case "context":
		entries, err := cluster.ListContext(ctx, "", &e.Version)
		for _, entry := range entries {
			e.Values[entry.Key] = abridge(string(entry.Value))
		}
		return err
	}
	for _, s := range each(spread, step{Key: "mailbox/%d"}) {
		messages, err := cluster.Messages(ctx, mainTenant+"/"+s.Key, &e.Version)
		if err != nil {
			return err
		}
		var lines strings.Builder
		for _, message := range messages {
			fmt.Fprintf(&lines, "%s\n", message)
		}
		if len(messages) > 0 {
			e.Values[s.Key] = abridge(lines.String())
		}
	}
	return nil
}

// watch records every commit until ctx ends.
func (l *load) watch(ctx context.Context) {
	for after := uint64(0); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		err := l.anyClient().Watch(ctx, "", new(after), func(commit *api.Commit) error {
			after = commit.Version
			l.add(&event{Kind: kindWatch, ID: commit.Run, Version: commit.Version, Hash: commit.Hash}, nil)
			return nil
		})
		if ctx.Err() == nil && !errors.Is(err, client.ErrUnavailable) {
			l.add(&event{Kind: kindWatch}, fmt.Errorf("the watch ended: %w", err))
		}
	}
}

// readBack asks again for every receipt, the whole history and the whole workspace.
func (l *load) readBack(stopped time.Time, areas []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	ids := make(chan string)
	var group sync.WaitGroup
	for range 64 {
		group.Go(func() {
			for id := range ids {
				sent := time.Now()
				state, err := l.anyClient().GetRun(ctx, id, false)
				if errors.Is(err, client.ErrNotFound) {
					err = nil
				} else if state.GetLive() != nil {
					err = fmt.Errorf("still live: %v", state.Live)
				}
				l.add(&event{Kind: kindLookup, Sent: sent, ID: id, Receipt: state.GetReceipt()}, err)
			}
		})
	}
	for id := range l.ids.Range {
		ids <- id.(string)
	}
	close(ids)
	group.Wait()

	commits, err := l.anyClient().Log(ctx, "", nil, 0)
	if err != nil {
		return err
	}
	for _, commit := range slices.Backward(commits) {
		l.add(&event{Kind: kindLog, ID: commit.Run, Version: commit.Version, Hash: commit.Hash}, nil)
	}
	for _, area := range areas {
		if l.snapshot(l.anyClient(), area, nil).Kind == "" {
			return fmt.Errorf("the final state of %s cannot be read", area)
		}
	}
	head, err := l.anyClient().Head(ctx)
	l.add(&event{Kind: kindEnd, Sent: stopped, Version: head}, err)
	return err
}
