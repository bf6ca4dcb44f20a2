package client

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/branchyard/branchyard/api"
)

// Snapshot saves the branch's effects and reads, and some of its sandbox's scratch folders. It returns an id for
// RunSpec.FromSnapshot. Of the branch and all the runs that start there, at most one lands.
func (b *Branch) Snapshot(ctx context.Context, keep ...string) (id string, err error) {
	command := []string{sandboxProgram, "snapshot"}
	for _, folder := range keep {
		command = append(command, "--keep="+folder)
	}
	var stdout, stderr bytes.Buffer
	code, err := b.Exec(ctx, command, nil, &stdout, &stderr)
	if err != nil {
		return "", err
	}
	if code != 0 {
		said := strings.TrimPrefix(strings.TrimSpace(stderr.String()), "branchyard: ")
		return "", fmt.Errorf("the branch %q could not be saved: %s", b.ID, said)
	}
	return strings.TrimSpace(stdout.String()), nil
}

// Extend adds to the branch's time limit, and returns the new one. It is ErrInvalid to pass the tenant's limit.
func (b *Branch) Extend(ctx context.Context, more time.Duration) (time.Duration, error) {
	moreMs := uint32(min(max(more.Milliseconds(), 0), math.MaxUint32))
	request := &api.ExtendRequest{Id: b.ID, Call: NewID(), MoreMs: moreMs}
	for {
		reply, err := unary(ctx, b.client, service.Extend, request)
		switch {
		case err != nil:
			return 0, err
		case reply.Receipt != nil:
			return 0, &EndedError{reply.Receipt}
		case reply.TimeoutMs > 0:
			return time.Duration(reply.TimeoutMs) * time.Millisecond, nil
		}
	}
}
