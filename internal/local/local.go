// Package local runs a cluster as separate processes on one machine.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// Cluster is a local cluster, running or not.
type Cluster struct {
	*identity.Cluster
	// Program is the branchyard binary that nodes run. It defaults to the running one.
	Program string
	// Attached nodes die with this process. Temporary clusters use it.
	Attached bool
	// StartProcess, if set, takes the place of the command's own Start.
	StartProcess func(node string, command *exec.Cmd) error
}

// Size says how many nodes of each role a cluster has.
type Size map[string]int

// DefaultSize is the size of a cluster that nobody sized.
func DefaultSize() Size {
	return Size{identity.Sequencer: 3, identity.Store: 3, identity.Gateway: 2, identity.Worker: 2}
}

// DefaultShards is the number of shards of a cluster that nobody sized.
const DefaultShards = 12

const maxNodes = 2000

// Create makes a new cluster in dir without starting it. Nodes are named for their role: "store-1".
// Zones may be 0, for none.
func Create(dir string, size Size, zones int, options identity.Options) (*Cluster, error) {
	options.Stores = size[identity.Store]
	c, err := wrap(&identity.Cluster{Dir: dir, Options: options, Local: true})
	if err != nil {
		return nil, err
	}
	if err := c.Grow(size); err != nil {
		return nil, err
	}
	if err := c.Divide(zones); err != nil {
		return nil, err
	}
	return c, identity.Create(c.Cluster)
}

// Open returns the local cluster in dir. It refuses one whose processes cannot be seen from here.
func Open(dir string) (*Cluster, error) {
	opened, err := identity.Open(dir)
	if err != nil {
		return nil, err
	}
	if !opened.Local {
		return nil, fmt.Errorf("the cluster in %s runs on other machines: start and stop its nodes there", dir)
	}
	for _, member := range opened.Members {
		if _, err := identity.Holder(opened.DataDir(member.Name)); errors.Is(err, identity.ErrHiddenHolder) {
			return nil, fmt.Errorf("start and stop the cluster in %s where %s was started: %w", dir, member.Name, err)
		}
	}
	return wrap(opened)
}

func wrap(c *identity.Cluster) (*Cluster, error) {
	program, err := os.Executable()
	return &Cluster{Cluster: c, Program: program}, err
}

// Grow adds members until each role has its size. The caller saves the cluster.
func (c *Cluster) Grow(size Size) error {
	for _, role := range identity.Roles {
		if size[role] > maxNodes {
			return fmt.Errorf("a local cluster has at most %d nodes of one role", maxNodes)
		}
		for range size[role] - len(c.WithRole(role)) {
			if _, err := c.Add(role); err != nil {
				return err
			}
		}
	}
	return nil
}

// Add adds one member on free ports. The caller saves the cluster.
func (c *Cluster) Add(role string) (identity.Member, error) {
	c.Members = append(c.Members, identity.Member{Name: c.NewName(role), Role: role, Zone: c.emptiestZone(role)})
	member := &c.Members[len(c.Members)-1]
	return *member, c.findPorts(member)
}

// Up starts every node that is not running, and returns when all of them serve.
func (c *Cluster) Up(ctx context.Context) error {
	if !slices.ContainsFunc(c.Members, func(m identity.Member) bool { return c.PID(m.Name) != 0 }) {
		for i := range c.Members {
			if err := c.findPorts(&c.Members[i]); err != nil {
				return err
			}
		}
	}
	if err := c.Save(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range c.Members {
		if member.Role == identity.Sequencer && !c.Founded {
			group.Go(func() error { return c.found(ctx, member.Name) })
		} else {
			group.Go(func() error { return c.Start(ctx, member.Name) })
		}
	}
	if err := group.Wait(); err != nil || c.Founded {
		return err
	}
	c.Founded = true
	return c.Save()
}

// found starts a sequencer of a cluster that has not been seen to serve. It may have all the same, so only a
// sequencer's first start may found it: an empty disk after that is a lost one.
func (c *Cluster) found(ctx context.Context, name string) error {
	mark := filepath.Join(c.Dir, name+".founded")
	if _, err := os.Stat(mark); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, c.Start(ctx, name))
	}
	if err := renameio.WriteFile(mark, nil, 0o600); err != nil {
		return err
	}
	err := c.Start(ctx, name, "--bootstrap")
	if err != nil && ctx.Err() == nil { // it stopped as it started
		return errors.Join(err, os.Remove(mark))
	}
	return err
}

// Down stops every node, workers first so that their runs can end.
func (c *Cluster) Down() error {
	for _, role := range slices.Backward(identity.Roles) {
		var group errgroup.Group
		for _, member := range c.WithRole(role) {
			group.Go(func() error { return c.stop(member.Name, downGrace) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
