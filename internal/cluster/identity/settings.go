package identity

import (
	"net"

	"github.com/branchyard/branchyard/internal/cluster/pki"
)

// The roles of nodes. Operator is the role of the credentials that commands use to change membership.
const (
	Sequencer = "sequencer"
	Store     = "store"
	Gateway   = "gateway"
	Worker    = "worker"
	Operator  = "operator"
)

// Roles lists the roles of nodes, each after those that it needs.
var Roles = []string{Sequencer, Store, Gateway, Worker}

// Member says who a node is and where it listens.
type Member struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Address is for other nodes. HTTPAddress serves health and metrics, and on a gateway the API.
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	// Zone names the machines that may fail together with this node's. It may be empty.
	Zone string `json:"zone,omitempty"`
}

// Options are the choices that all nodes of a cluster start with.
type Options struct {
	// Shards cannot change once the cluster exists.
	Shards int `json:"shards"`
	// Stores is how many must register before shards are first placed.
	Stores int `json:"stores"`
	// AllowInline lets scripts run inside workers, with no sandbox.
	AllowInline bool `json:"allow_inline,omitempty"`
	// NoCgroups keeps workers from creating cgroups, and so from sharing CPU by weight.
	NoCgroups bool `json:"no_cgroups,omitempty"`
	// FIFO serves every queue in order of arrival: the yardstick for fairness benchmarks.
	FIFO bool `json:"fifo,omitempty"`
	// InlineBytes is the size up to which a body travels in the log instead of being staged.
	InlineBytes int `json:"inline_bytes,omitempty"`
	// Slots is how many sandboxes a worker holds. Zero leaves it to the worker.
	Slots int `json:"slots,omitempty"`
}

// Settings is everything that one node needs to start. It is kept apart from the node's data, which can be lost.
type Settings struct {
	Format int `json:"format"`
	Member
	Options
	// Sequencers are where to look for the cluster. With Bootstrap, they are its first voters.
	Sequencers     []Member        `json:"sequencers"`
	Credentials    pki.Credentials `json:"credentials"`
	AdminTokenHash []byte          `json:"admin_token_hash"`
	// SplitKey is set for a gateway, and SigningShare for a sequencer, unless the file is from before Cluster.SplitKeys.
	SplitKey     *pki.SplitKey `json:"split_key,omitempty"`
	SigningShare []byte        `json:"signing_share,omitempty"`
	// Routes maps the addresses of other nodes to those through which this one reaches them.
	Routes map[string]string `json:"routes,omitempty"`

	// Joined is set for a worker that has its settings from a gateway. It is never stored.
	Joined bool `json:"-"`
	// Bound has the sockets that are open already, by address. It is never stored.
	Bound map[string]net.Listener `json:"-"`
	// Bootstrap lets a sequencer with an empty disk found the cluster. It is never stored.
	Bootstrap bool `json:"-"`
	// ForceRejoin lets a restarted sequencer vote without hearing from enough others. It is never stored.
	ForceRejoin bool `json:"-"`
}

// ReadSettings reads a node's file.
func ReadSettings(path string) (Settings, error) {
	var settings Settings
	err := readJSON(path, &settings, &settings.Format, format)
	return settings, err
}
