// Package identity keeps a cluster's identity on disk.
//
//	cluster.json      options and members
//	authority.json    the key that signs nodes' certificates
//	authority.pem     the certificate, for curl and browsers
//	admin.token       the operator's token
//	nodes/NAME.json   all that one node needs
//
// A local cluster adds data/NAME/ and logs/NAME.log.
package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

const (
	// format is the version of the JSON files here.
	format = 1
	// authorityFormat is that of authority.json, without which nothing here can be saved. Releases before 0.5 read only
	// version 1. So they still find the cluster, and cannot drop what they do not know from its files.
	authorityFormat = 2
)

// ErrNoCluster says that a folder holds no cluster.
var ErrNoCluster = errors.New("no cluster")

var validName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Cluster is the content of a cluster's folder.
type Cluster struct {
	Dir    string `json:"-"`
	Format int    `json:"format"`
	Options
	Members []Member `json:"members"`
	// Retired lists the names of removed members.
	Retired []string `json:"retired,omitempty"`
	// Generation is that of the certificates in the nodes' files. Those before OldestGeneration have been retired.
	Generation       uint32 `json:"generation,omitempty"`
	OldestGeneration uint32 `json:"oldest_generation,omitempty"`
	// SplitKeys gives gateways a pki.SplitKey. It is set in a new cluster, and by a rotation of the certificates,
	// since the sequencers must have their new files first.
	SplitKeys bool `json:"split_keys,omitempty"`
	// Local says that up made the cluster, and Founded that it has served.
	Local   bool `json:"local,omitempty"`
	Founded bool `json:"founded,omitempty"`
	// Routes holds Settings.Routes by node.
	Routes map[string]map[string]string `json:"routes,omitempty"`
}

type authorityFile struct {
	Format int `json:"format"`
	pki.Credentials
}

// Default returns BRANCHYARD_DIR, or else Own.
func Default() (string, error) {
	if dir := os.Getenv("BRANCHYARD_DIR"); dir != "" {
		return filepath.Abs(dir)
	}
	return Own()
}

// Own returns the folder of the user's own cluster, under their state folder.
func Own() (string, error) {
	if state := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(state) {
		return filepath.Join(state, "branchyard"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "branchyard"), err
}

// Create makes a new cluster's identity in c.Dir, and saves c.
func Create(c *Cluster) error {
	if _, err := Open(c.Dir); !errors.Is(err, ErrNoCluster) {
		return errors.Join(fmt.Errorf("%s already holds a cluster", c.Dir), err)
	}
	if err := c.check(); err != nil {
		return err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.path("nodes"), 0o700); err != nil {
		return err
	}
	if err := errors.Join(
		writeJSON(c.path("authority.json"), authorityFile{authorityFormat, authority}),
		renameio.WriteFile(c.path("authority.pem"), []byte(authority.Certificate), 0o644),
		c.SetAdminToken(authority.NewToken(0)),
	); err != nil {
		return err
	}
	c.SplitKeys = true
	return c.Save()
}

// Open reads the cluster in dir.
func Open(dir string) (*Cluster, error) {
	c := &Cluster{Dir: dir}
	err := readJSON(c.path("cluster.json"), c, &c.Format, format)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: start one with `branchyard up`, or set BRANCHYARD_ADDR and BRANCHYARD_TOKEN", ErrNoCluster, dir)
	}
	return c, err
}

// Save writes the cluster's file and each member's.
func (c *Cluster) Save() error {
	if err := c.check(); err != nil {
		return err
	}
	token, err := c.AdminToken()
	if err != nil {
		return err
	}
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	if err := writeJSON(c.path("authority.json"), authorityFile{authorityFormat, authority}); err != nil {
		return err
	}
	for _, member := range c.Members {
		settings := Settings{
			Format: format, Member: member, Options: c.Options, Sequencers: c.WithRole(Sequencer),
			AdminTokenHash: pki.HashToken(token), Routes: c.Routes[member.Name],
		}
		if err := c.addCredentials(&settings, authority); err != nil {
			return err
		}
		if err := writeJSON(c.SettingsPath(member.Name), settings); err != nil {
			return err
		}
	}
	c.Format = format
	return writeJSON(c.path("cluster.json"), c)
}

func (c *Cluster) addCredentials(to *Settings, authority pki.Credentials) (err error) {
	if to.Role == Sequencer {
		to.SigningShare = authority.SigningShare()
	}
	host, _, _ := net.SplitHostPort(to.HTTPAddress)
	if to.Role == Gateway && c.SplitKeys {
		to.Credentials, to.SplitKey, err = authority.IssueGateway(c.Generation, to.Name, host)
	} else {
		to.Credentials, err = authority.IssueIn(c.Generation, to.Name, to.Role, host)
	}
	return err
}

func (c *Cluster) check() error {
	if c.Shards < 1 || c.Shards > 1024 {
		return fmt.Errorf("a cluster has 1 to 1024 shards, not %d", c.Shards)
	}
	for _, role := range Roles {
		mayHaveJoined := role == Worker && len(c.Retired) > 0 // the folder lists none that joined with a token
		if len(c.WithRole(role)) == 0 && !mayHaveJoined {
			return fmt.Errorf("a cluster needs at least one %s", role)
		}
	}
	taken := map[string]bool{}
	for _, member := range c.Members {
		if !validName().MatchString(member.Name) {
			return fmt.Errorf("%q is not a node's name: use up to 63 letters, digits, dots, dashes and underscores", member.Name)
		}
		if !slices.Contains(Roles, member.Role) {
			return fmt.Errorf("%q is not a role: use %s", member.Role, strings.Join(Roles, ", "))
		}
		for _, claim := range []string{member.Name, member.Address, member.HTTPAddress} {
			if taken[claim] {
				return fmt.Errorf("two nodes would share %s", claim)
			}
			taken[claim] = true
		}
	}
	return nil
}

// Issue signs credentials with the cluster's authority.
func (c *Cluster) Issue(name, role, host string) (pki.Credentials, error) {
	authority, err := c.Authority()
	if err != nil {
		return pki.Credentials{}, err
	}
	return authority.IssueIn(c.Generation, name, role, host)
}

// Authority returns the credentials that sign all others.
func (c *Cluster) Authority() (pki.Credentials, error) {
	var authority authorityFile
	err := readJSON(c.path("authority.json"), &authority, &authority.Format, authorityFormat)
	return authority.Credentials, err
}

// SetAdminToken replaces the file that holds the operator's token.
func (c *Cluster) SetAdminToken(token string) error {
	return renameio.WriteFile(c.AdminTokenPath(), []byte(token+"\n"), 0o600)
}

// AdminTokenPath returns the file that holds the operator's token.
func (c *Cluster) AdminTokenPath() string { return c.path("admin.token") }

// AdminToken returns the operator's token.
func (c *Cluster) AdminToken() (string, error) {
	token, err := os.ReadFile(c.AdminTokenPath())
	return string(bytes.TrimSpace(token)), err
}

// WithRole returns the members that have a role.
func (c *Cluster) WithRole(role string) []Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(m Member) bool { return m.Role != role })
}

// Member finds a member by name.
func (c *Cluster) Member(name string) (Member, error) {
	var names []string
	for _, member := range c.Members {
		if member.Name == name {
			return member, nil
		}
		names = append(names, member.Name)
	}
	return Member{}, fmt.Errorf("no node is named %q; there are %s", name, strings.Join(names, ", "))
}

// Gateways returns the addresses that clients use.
func (c *Cluster) Gateways() []string {
	var addresses []string
	for _, gateway := range c.WithRole(Gateway) {
		addresses = append(addresses, gateway.HTTPAddress)
	}
	return addresses
}

// SettingsPath returns the file that a node starts from.
func (c *Cluster) SettingsPath(name string) string { return c.path("nodes", name+".json") }

// DataDir returns where a local node keeps its data.
func (c *Cluster) DataDir(name string) string { return c.path("data", name) }

// LogPath returns where a local node logs.
func (c *Cluster) LogPath(name string) string { return c.path("logs", name+".log") }

func (c *Cluster) path(parts ...string) string { return filepath.Join(c.Dir, filepath.Join(parts...)) }

// Plaintext reports whether HTTP at this address goes without TLS, as it does only on loopback.
func Plaintext(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func readJSON(path string, into any, version *int, newest int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version < 1 || *version > newest {
		return fmt.Errorf("%s has format %d, and this program reads format %d", path, *version, newest)
	}
	return nil
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600)
}

// NewName returns a name that no member has had: the role and a number.
func (c *Cluster) NewName(role string) string {
	for number := 1; ; number++ {
		name := fmt.Sprintf("%s-%d", role, number)
		if !slices.Contains(c.Retired, name) && !slices.ContainsFunc(c.Members, func(m Member) bool { return m.Name == name }) {
			return name
		}
	}
}
