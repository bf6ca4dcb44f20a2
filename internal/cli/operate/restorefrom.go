package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cli/archive"
	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
	"github.com/branchyard/branchyard/internal/sequencer"
	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/store"
)

// everyStore names the one data folder that all stores of real machines start from.
const everyStore = "every-store"

// A refounding gives the cluster in a folder the data of an archive. That appears whole or not at all.
type refounding struct {
	*cobra.Command
	plan    *archive.Plan
	dir     string
	cluster *identity.Cluster // nil until there is one
}

func restoreFrom(command *cobra.Command, address string, at *uint64) error {
	from, err := bucket.Open(address)
	if err != nil {
		return cli.UsageError("%v", err)
	} else if os.Getenv("BRANCHYARD_ADDR") != "" {
		return cli.UsageError("an archive is restored to the nodes' disks, and not through a gateway: unset BRANCHYARD_ADDR, and name a new cluster's folder with BRANCHYARD_DIR")
	}
	r := &refounding{Command: command}
	if r.dir, err = identity.Default(); err != nil {
		return err
	}
	history, _ := command.Flags().GetString("in-history") // every command has it
	if r.plan, err = archive.NewPlan(command.Context(), from, history, at); err != nil {
		return err
	}
	if err := identity.Exclusively(r.dir, r.run); err != nil {
		return err
	}
	report := map[string]any{"version": r.plan.Version, "dir": r.dir, "notes": append([]string{}, r.plan.Notes...)}
	return cli.Report(command, report, func(out io.Writer) {
		fmt.Fprintf(out, "restored version %d in %s\n", r.plan.Version, cli.Inert(r.dir))
		for _, note := range r.plan.Notes {
			fmt.Fprintln(out, cli.Inert(note))
		}
	})
}

func (r *refounding) data() string { return filepath.Join(r.dir, "data") }

func (r *refounding) run() (err error) {
	if r.cluster, err = identity.Open(r.dir); errors.Is(err, identity.ErrNoCluster) {
		r.cluster = nil
	} else if err != nil {
		return err
	} else if err := r.vacate(); err != nil {
		return err
	}
	work := filepath.Join(r.dir, "restoring")
	if err := errors.Join(os.RemoveAll(work), os.MkdirAll(work, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(work)
	data := filepath.Join(work, "data")
	if err := errors.Join(os.Mkdir(data, 0o700), disk.MakeDir(vfs.Default, filepath.Join(data, everyStore))); err != nil {
		return err
	}
	state, err := r.plan.Restore(r.Context(), vfs.Default, store.ReplicaDir(filepath.Join(data, everyStore)))
	if err != nil {
		return err
	}
	if r.cluster == nil {
		options := givenOptions(newUp().Flags(), nil)
		options.Shards = r.plan.Shards()
		created, err := local.Create(r.dir, local.DefaultSize(), 0, options)
		if err != nil {
			return err
		}
		r.cluster = created.Cluster
	} else if err := r.retireFiles(); err != nil {
		return err
	}
	state.Distrust(r.cluster.Retired, r.cluster.OldestGeneration)
	if err := r.deal(data, state); err != nil {
		return err
	}
	return r.install(data, filepath.Join(work, "old"))
}

// vacate fails unless the cluster has no commits, and stops it. It then has no use for its data.
func (r *refounding) vacate() error {
	_, err := os.Stat(r.data())
	fresh := errors.Is(err, fs.ErrNotExist)
	switch {
	case !r.cluster.Local && r.cluster.Shards != r.plan.Shards():
		return fmt.Errorf("the cluster in %s has %d shards: make a new one with `init --shards %d`, as the archive has", r.dir, r.cluster.Shards, r.plan.Shards())
	case !r.cluster.Local && !fresh:
		return fmt.Errorf("%s exists already: restore only into a new cluster", r.data())
	case !r.cluster.Local:
		return nil
	}
	existing, err := local.Open(r.dir)
	if err != nil {
		return err
	}
	if !fresh {
		if err := r.checkEmpty(existing); err != nil {
			return err
		}
	}
	r.cluster = existing.Cluster // starting it may have moved its ports
	return existing.Down()
}

// checkEmpty leaves each node running if it was, and stopped if it was not.
func (r *refounding) checkEmpty(existing *local.Cluster) (err error) {
	stopped := slices.DeleteFunc(slices.Clone(existing.Members), func(m identity.Member) bool { return existing.PID(m.Name) != 0 })
	defer func() {
		if len(stopped) == len(existing.Members) {
			err = errors.Join(err, existing.Down())
			return
		}
		for _, member := range stopped {
			err = errors.Join(err, existing.Stop(member.Name))
		}
	}()
	if len(stopped) > 0 {
		if err := r.up(existing); err != nil {
			return err
		}
	}
	options, err := client.FromEnvironment()
	if err != nil {
		return err
	}
	cluster, err := client.New(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	head, err := cluster.Head(r.Context())
	if err == nil && head > 0 {
		err = fmt.Errorf("this cluster is at version %d: restore only into a new one, for instance with another BRANCHYARD_DIR", head)
	}
	return err
}

func (r *refounding) up(cluster *local.Cluster) error {
	ctx, cancel := context.WithTimeout(r.Context(), startTimeout)
	defer cancel()
	return cluster.Up(ctx)
}

// retireFiles gives every node a new file. The folder may have served before, and neither it nor the archive knows all
// that was revoked then, such as a worker that had joined with a token.
func (r *refounding) retireFiles() error {
	r.cluster.Generation++
	r.cluster.OldestGeneration, r.cluster.SplitKeys = r.cluster.Generation, true
	return r.cluster.Save()
}

// deal makes each node's folder. A store starts with every shard, and drops those that it is not given.
func (r *refounding) deal(data string, state *ledger.State) error {
	voters := r.cluster.WithRole(identity.Sequencer)
	for _, voter := range voters {
		dir := filepath.Join(data, voter.Name)
		if err := disk.MakeDir(vfs.Default, dir); err != nil {
			return err
		} else if err := sequencer.Found(dir, voters, state); err != nil {
			return err
		}
	}
	if !r.cluster.Local {
		return nil
	}
	stores, first := r.cluster.WithRole(identity.Store), filepath.Join(data, everyStore)
	for _, member := range stores[1:] {
		if _, err := vfs.Clone(vfs.Default, vfs.Default, first, filepath.Join(data, member.Name), vfs.CloneSync); err != nil {
			return err
		}
	}
	return errors.Join(os.Rename(first, filepath.Join(data, stores[0].Name)), disk.SyncDir(vfs.Default, data))
}

func (r *refounding) install(data, old string) error {
	if err := os.Rename(r.data(), old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if r.cluster.Local { // an empty disk is then a lost one, and never founds a second cluster
		r.cluster.Founded, r.cluster.Shards = true, r.plan.Shards()
		r.cluster.Stores = len(r.cluster.WithRole(identity.Store))
		if err := r.cluster.Save(); err != nil {
			return err
		}
	}
	if err := errors.Join(os.Rename(data, r.data()), disk.SyncDir(vfs.Default, r.dir)); err != nil {
		return err
	}
	if !r.cluster.Local {
		r.plan.Notes = append(r.plan.Notes, fmt.Sprintf("give each sequencer its folder in %s as its --data, and each store a copy of %s. "+
			"Then start the nodes with their new files in nodes/, without --bootstrap", r.data(), everyStore))
		return nil
	}
	restored, err := local.Open(r.dir)
	if err != nil {
		return err
	}
	return r.up(restored)
}
