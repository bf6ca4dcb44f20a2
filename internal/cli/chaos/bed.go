package chaos

import (
	"context"
	"errors"
	"syscall"

	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// bed is a local cluster whose nodes talk through proxies. It needs no privileges.
type bed struct{ *trial }

func (b bed) Nodes() (names []string) {
	for _, member := range b.cluster.Members {
		names = append(names, member.Name)
	}
	return names
}

func (b bed) Running(node string) bool                        { return b.cluster.PID(node) != 0 }
func (b bed) Kill(node string) error                          { return b.cluster.Kill(node) }
func (b bed) Signal(node string, signal syscall.Signal) error { return b.cluster.Signal(node, signal) }
func (b bed) DataDir(node string) string                      { return b.cluster.DataDir(node) }

func (b bed) Start(node string) error {
	exited, err := b.cluster.Launch(node)
	if err != nil {
		return err
	}
	// A node has no process id until it has locked its folder.
	return inject.Await(b.ctx, func() (string, error) {
		if b.Running(node) {
			return "", nil
		}
		select {
		case <-exited:
			return "", nil // Settle judges that.
		default:
			return node + " is not running; see " + b.cluster.LogPath(node), nil
		}
	})
}

// Cut is mended by healing the whole network, since the faults of a group end together.
func (b bed) Cut(senders, receivers []string) func() {
	b.network.cut(senders, receivers)
	return b.network.heal
}

func (b bed) Health(ctx context.Context, node string) error {
	health, err := b.cluster.Health(ctx, node)
	if err == nil && !health.Ready {
		err = errors.New(health.Note)
	}
	return err
}
