package lifecycle_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// driven is every port of an open branch whose caller starts a command each minute, and then vanishes.
type driven struct {
	refusing
	commands int
	loggedMs atomic.Uint32
}

func (d *driven) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	check := request.GetCheck()
	if check == nil {
		return d.refusing.Call(ctx, request)
	}
	if check.Amend != nil {
		d.loggedMs.Store(check.Amend.TimeoutMs)
	}
	return &pb.Response{Head: 1, Start: &pb.Start{}}, nil
}

func (d *driven) Run(ctx context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	for range d.commands {
		select {
		case <-time.After(time.Minute):
			command.Open.Renew()
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
	return lifecycle.Exit{Code: 137}, nil
}

func (*driven) Now() time.Time                                  { return time.Now() }
func (*driven) AfterFunc(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }

func TestCommandsRenewAnOpenBranchUpToTheLongestTimeLimit(t *testing.T) {
	const limit = 90 * time.Second
	for commands, want := range map[int]time.Duration{0: limit, 30: 30*time.Minute + limit, 2000: limits.MaxTimeout} {
		synctest.Test(t, func(t *testing.T) {
			ports := &driven{refusing: refusing{workspace: branchtest.New(t, nil)}, commands: commands}
			spec := &api.RunSpec{Id: "run", Command: []string{"agent"}, Open: true, TimeoutMs: uint32(limit.Milliseconds())}
			ports.loggedMs.Store(spec.TimeoutMs)
			host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports}
			run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: spec})
			if err != nil {
				t.Fatal(err)
			}
			start := time.Now()
			receipt := run.Execute(1, func() {}).Receipt
			if late := time.Since(start) - want; receipt.GetReason() != api.ReasonTimeLimit || late < 0 || late > time.Second {
				t.Errorf("after %d commands and %v it ended with %v", commands, time.Since(start), receipt)
			}
			if blamesTenant := strings.Contains(receipt.Detail, "--max-timeout"); blamesTenant != (commands == 2000) {
				t.Errorf("after %d commands the receipt says: %s", commands, receipt.Detail)
			}
			if logged := time.Duration(ports.loggedMs.Load()) * time.Millisecond; logged != want {
				t.Errorf("after %d commands the leader allows %v, want %v", commands, logged, want)
			}
		})
	}
}
