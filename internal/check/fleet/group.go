package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

const shardsPerStore = 6

// A group is a local cluster of which only the sequencers run.
type group struct {
	cluster  *local.Cluster
	settings identity.Settings // a gateway's
}

func (t trial) newGroup(dir string) (*group, error) {
	program, err := exec.LookPath(t.program)
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil { // the nodes start in another folder
		return nil, err
	}
	size := local.Size{identity.Sequencer: t.sequencers, identity.Store: t.stores, identity.Gateway: 1, identity.Worker: 1}
	cluster, err := local.Create(filepath.Join(dir, "cluster"), size, 0, identity.Options{Shards: shardsPerStore * t.stores, NoCgroups: true})
	if err != nil {
		return nil, err
	}
	if cluster.Program, err = filepath.Abs(program); err != nil {
		return nil, err
	}
	cluster.Attached = true
	cluster.StartProcess = func(_ string, command *exec.Cmd) error {
		command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", t.cores))
		return command.Start()
	}
	settings, err := identity.ReadSettings(cluster.SettingsPath("gateway-1"))
	return &group{cluster, settings}, err
}

func (g *group) start(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, member := range g.settings.Sequencers {
		all.Go(func() error { return g.cluster.Start(ctx, member.Name, "--bootstrap") })
	}
	return all.Wait()
}

func (g *group) member(number int) identity.Member {
	return g.settings.Sequencers[number%len(g.settings.Sequencers)]
}

func (g *group) kill(number int) error { return g.cluster.Kill(g.member(number).Name) }

func (g *group) stop() {
	for number := range g.settings.Sequencers {
		_ = g.kill(number) // it dies with this process anyway
	}
}

// profile saves those of the leader, and of the next sequencer that runs. Then it saves a trace of the leader.
func (g *group) profile(ctx context.Context, leader int, dir string) error {
	follower := leader + 1
	if g.cluster.PID(g.member(follower).Name) == 0 {
		follower++
	}
	roles := map[string]int{"leader": leader}
	if len(g.settings.Sequencers) > 1 {
		roles["follower"] = follower
	}
	var all errgroup.Group
	for role, number := range roles {
		for kind, query := range map[string]string{"cpu": "profile?seconds=10", "allocs": "allocs?seconds=10", "heap": "heap"} {
			all.Go(func() error {
				return g.save(ctx, "http://"+g.member(number).HTTPAddress+"/debug/pprof/"+query, filepath.Join(dir, role+"."+kind))
			})
		}
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return g.save(ctx, "http://"+g.member(leader).HTTPAddress+"/debug/pprof/trace?seconds=5", filepath.Join(dir, "leader.trace"))
}

func (g *group) save(ctx context.Context, url, path string) error {
	token, err := g.cluster.AdminToken()
	if err != nil {
		return err
	}
	data, err := get(ctx, url, token)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func get(ctx context.Context, url, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
