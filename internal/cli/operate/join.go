package operate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

func newNodeToken() *cobra.Command {
	return &cobra.Command{
		Use:   "token",
		Short: "Print a new token with which any number of workers can join",
		Long: `Print a new token for "serve --join". The cluster keeps only its hash. A worker can read the whole workspace
and every tenant's secrets, so guard the token as you would a node's file.`,
		Example: "  branchyard node token",
		Args:    cobra.NoArgs,
		RunE: cli.Connected(func(c cli.Call) error {
			cluster, err := openCalledFolder()
			if err != nil {
				return err
			}
			authority, err := cluster.Authority()
			if err != nil {
				return err
			}
			token := authority.NewToken(cluster.OldestGeneration)
			key, err := authority.NewJoinKey(token, cluster.Generation)
			if err != nil {
				return err
			}
			if err := c.Cluster.ChangeTrust(c.Context(), &api.TrustChange{AddJoinKey: key}); err != nil {
				return err
			}
			return cli.Report(c.Command, map[string]any{"token": token}, func(out io.Writer) { cli.Row(out, token) })
		}),
	}
}

func newNodeRevoke() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke [TOKEN]",
		Short:   "Revoke one join token, or all of them; workers that have joined stay",
		Example: "  branchyard node revoke",
		Args:    cobra.MaximumNArgs(1),
		RunE: cli.Connected(func(c cli.Call) error {
			change := &api.TrustChange{RevokeJoinToken: []byte{}}
			for _, token := range c.Operands {
				change.RevokeJoinToken = pki.HashToken(strings.TrimSpace(token))
			}
			return c.Cluster.ChangeTrust(c.Context(), change)
		}),
	}
}

// joining is what `serve --join` is told.
type joining struct {
	gateways          []string
	token, host, zone string
	port              uint16
	// lock claims a spare folder. It must stay open while the node runs: closing it would drop the node's own lock too.
	lock *os.File
}

func (j *joining) bind(flags *pflag.FlagSet) {
	flags.StringSliceVar(&j.gateways, "join", nil, "serve as a worker of the cluster that has these gateways, with no file")
	flags.StringVar(&j.token, "token", "", "with --join: a token from `node token` (default: BRANCHYARD_JOIN_TOKEN)")
	flags.StringVar(&j.host, "host", "", "with --join: where gateways reach this machine (default: its address toward the sequencers)")
	flags.Uint16Var(&j.port, "port", 0, "with --join: the port for other nodes; HTTP takes the next (default: free ones)")
	flags.StringVar(&j.zone, "zone", "", "with --join: this machine's zone")
}

// join returns a worker's settings and its data folder. If none is given, it takes one that no process is using.
func (j *joining) join(ctx context.Context, dir string) (settings identity.Settings, _ string, err error) {
	token := strings.TrimSpace(j.token)
	if token == "" {
		token = strings.TrimSpace(os.Getenv("BRANCHYARD_JOIN_TOKEN"))
	}
	if token == "" {
		return settings, "", cli.UsageError("--join needs --token: make one with `branchyard node token`")
	}
	cluster, err := client.New(client.Options{Addresses: j.gateways, Token: token})
	if err != nil {
		return settings, "", err
	}
	defer cluster.Close()
	if dir == "" {
		if dir, err = j.spareFolder(pki.ClusterOf(token)); err != nil {
			return settings, "", err
		}
	}
	key, err := keyIn(dir)
	if err != nil {
		return settings, "", err
	}
	request := &api.JoinRequest{}
	if request.PublicKey, err = pki.PublicKey(key); err != nil {
		return settings, "", fmt.Errorf("empty %s to join as a new worker: %w", dir, err)
	}
	admitted, err := admission(ctx, cluster, request, filepath.Join(dir, fmt.Sprintf("JOINED-%.8x", pki.HashToken(token))))
	if err != nil {
		return settings, "", err
	}
	if err := json.Unmarshal(admitted, &settings); err != nil {
		return settings, "", err
	}
	if j.zone != "" {
		if err := identity.CheckZoneName(j.zone); err != nil {
			return settings, "", err
		}
	}
	settings.Credentials.Key, settings.Joined, settings.Zone = key, true, j.zone
	return settings, dir, j.chooseAddresses(&settings)
}

// admission returns the settings that a token earns, and saves them in a file. Once the token is revoked, they come
// from there. Their certificate is good until the worker is removed or the certificate is retired, which each node checks.
func admission(ctx context.Context, cluster *client.Client, request *api.JoinRequest, file string) ([]byte, error) {
	joined, err := cluster.Join(ctx, request)
	if err == nil {
		return joined.Settings, renameio.WriteFile(file, joined.Settings, 0o600)
	} else if !errors.Is(err, client.ErrUnknownToken) {
		return nil, err
	}
	saved, errRead := os.ReadFile(file)
	if errors.Is(errRead, fs.ErrNotExist) {
		return nil, err
	}
	return saved, errRead
}

func (j *joining) spareFolder(cluster string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", cli.UsageError("give --data: %v", err)
	}
	for number := 1; ; number++ {
		dir := filepath.Join(cache, "branchyard", "cluster-"+cluster, strconv.Itoa(number))
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return "", err
		}
		if j.lock, err = identity.Lock(dir); !errors.Is(err, identity.ErrLocked) {
			return dir, err
		}
	}
}

// keyIn returns the key that a folder's worker has had, and so its name, or makes one.
func keyIn(dir string) (string, error) {
	path := filepath.Join(dir, "KEY")
	stored, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return string(stored), err
	}
	key, err := pki.NewKey()
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return key, renameio.WriteFile(path, []byte(key), 0o600)
}

func (j *joining) chooseAddresses(settings *identity.Settings) error {
	host, err := j.ownHost(settings.Sequencers)
	if err != nil {
		return err
	}
	httpPort := 0
	if j.port > 0 {
		httpPort = int(j.port) + 1
	}
	return node.Bind(settings, host, int(j.port), httpPort)
}

// ownHost returns the host that was given, or else this machine's address toward the first sequencer to which it has a route.
func (j *joining) ownHost(sequencers []identity.Member) (host string, err error) {
	if j.host != "" {
		return j.host, nil
	}
	for _, sequencer := range sequencers {
		var route net.Conn
		if route, err = net.Dial("udp", sequencer.Address); err == nil { // which sends nothing
			host, _, err = net.SplitHostPort(route.LocalAddr().String())
			return host, errors.Join(err, route.Close())
		}
	}
	return "", fmt.Errorf("give --host, since no route leads to the cluster: %w", err)
}
