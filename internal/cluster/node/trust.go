package node

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// trustName is the file that keeps a node's trust while it reaches no leader: a SHA-256, then the message.
const trustName = "TRUST"

// trustLease is how long a node vouches for others by what a leader last told it.
const trustLease = 10 * time.Second

// trust is the newest pb.Trust that a node has heard.
type trust struct {
	current   atomic.Pointer[pb.Trust]
	confirmed atomic.Pointer[time.Time]
}

// load passes over a file that is missing or damaged, since the first heartbeat brings the trust again.
func (t *trust) load(dir string) {
	file, _ := os.ReadFile(filepath.Join(dir, trustName))
	sum, message := file[:min(len(file), sha256.Size)], file[min(len(file), sha256.Size):]
	stored, want := &pb.Trust{}, sha256.Sum256(message)
	if bytes.Equal(sum, want[:]) && stored.UnmarshalVT(message) == nil {
		t.current.Store(stored)
	}
}

func (t *trust) oldestRelease() uint32 { return t.current.Load().GetOldestRelease() }

func (t *trust) refusal(peer tls.ConnectionState) error {
	current := t.current.Load()
	switch name, generation := pki.Peer(peer.PeerCertificates); {
	case slices.Contains(current.GetRemoved(), name):
		return fmt.Errorf("%s was removed from the cluster: stop it, and add a new node", name)
	case generation < current.GetOldestGeneration():
		return fmt.Errorf("the certificate of %s has been retired: start it with its new file, or a new join token", name)
	default:
		return upgrade.CheckNode(current, name, rpc.ReleaseOf(peer))
	}
}

// forDialling returns a configuration that also refuses a server which is no longer trusted.
// A caller's handshake succeeds, so that each of its calls can be told why it is refused.
func (t *trust) forDialling(config *tls.Config) *tls.Config {
	dialling := config.Clone()
	dialling.VerifyConnection = func(state tls.ConnectionState) error {
		if err := config.VerifyConnection(state); err != nil {
			return err
		}
		return t.refusal(state)
	}
	return dialling
}

// SetConfig takes a configuration's sequencers, and its trust unless the node has a newer one. One goroutine calls it.
func (n *Node) SetConfig(config *pb.Config) {
	n.config.Store(config)
	select {
	case n.configChanged <- struct{}{}:
	default:
	}
	next := config.Trust
	if next.GetRevision() <= n.trust.current.Load().GetRevision() {
		return
	}
	n.trust.current.Store(next)
	n.judgePeers()
	select {
	case n.trustChanged <- struct{}{}:
	default:
	}
}

// judgePeers applies the trust to the open connections, in both directions.
func (n *Node) judgePeers() {
	n.Server.SetDistrust(n.judgeCaller)
	n.Peers.VerifyAgain()
}

// judgeCaller logs a caller that is too old, since the earliest releases do not log what they are told.
func (n *Node) judgeCaller(peer tls.ConnectionState) error {
	err := n.trust.refusal(peer)
	if _, old := errors.AsType[upgrade.TooOldError](err); old {
		n.Log.Warn("refusing a node", "error", err)
	}
	return err
}

// ConfirmTrust notes that a leader with its majority had no newer trust, at some moment after a time.
func (n *Node) ConfirmTrust(at time.Time) { n.trust.confirmed.Store(&at) }

// checkTrustIsRecent fails if something may have been revoked for a while without this node knowing.
func (n *Node) checkTrustIsRecent() error {
	if at := n.trust.confirmed.Load(); at == nil || time.Since(*at) > trustLease {
		return fmt.Errorf("%s reaches no leader, so it cannot tell what has been revoked", n.Name)
	}
	return nil
}

// keepTrust writes the trust whenever it changes, apart from the heartbeats, which a slow disk must not delay.
func (n *Node) keepTrust() {
	for {
		select {
		case <-n.trustChanged:
		case <-n.closing.Done():
			return
		}
		message, _ := n.trust.current.Load().MarshalVT() // it has no field that can fail
		sum := sha256.Sum256(message)
		if err := renameio.WriteFile(filepath.Join(n.Dir, trustName), append(sum[:], message...), 0o600); err != nil {
			n.Log.Warn("keeping the list of revoked credentials", "error", err)
		}
		if err := claim(n.Dir, n.Settings, n.trust.oldestRelease()); err != nil {
			n.Log.Warn("marking the node's folder with its release", "error", err)
		}
	}
}

// IsAdmin reports whether token is the operator's. A node that has never heard from a leader knows of none.
func (n *Node) IsAdmin(token string) bool {
	if n.trust.current.Load() == nil && n.config.Load() == nil {
		return false
	}
	hashes, given := n.trust.current.Load().GetOperatorTokenHashes(), pki.HashToken(token)
	if len(hashes) == 0 {
		hashes = [][]byte{n.Settings.AdminTokenHash}
	}
	return slices.ContainsFunc(hashes, func(hash []byte) bool { return subtle.ConstantTimeCompare(hash, given) == 1 })
}
