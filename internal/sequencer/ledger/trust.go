package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const maxJoinTokens, trustChangeBytes = 256, 8 << 10

func (s *State) wasRemoved(node string) bool {
	return slices.Contains(s.config.Trust.GetRemoved(), node)
}

func (l *Leader) changeTrust(change *api.TrustChange) error {
	if err := checkTrustChange(l.state.config, change); err != nil {
		return err
	}
	l.reconfigure(&pb.Reconfigured{Trust: change})
	return nil
}

func checkTrustChange(config *pb.Config, change *api.TrustChange) error {
	var behind []string
	for _, node := range config.Nodes {
		if !node.Lost && node.Generation < change.OldestGeneration {
			behind = append(behind, node.Name)
		}
	}
	revoked, added := change.RevokeJoinToken, change.AddJoinKey
	switch {
	case len(behind) > 0:
		const named = 20
		return fmt.Errorf("%d nodes still have older certificates, among them %s: restart each with its new file, "+
			"or with a new join token", len(behind), strings.Join(behind[:min(len(behind), named)], ", "))
	case slices.ContainsFunc(change.OperatorTokenHashes, func(hash []byte) bool { return len(hash) != sha256.Size }):
		return errors.New("the hash of a token is its SHA-256")
	case len(revoked) > 0 && !slices.ContainsFunc(config.JoinKeys, isFor(revoked)):
		return errors.New("that is not one of the cluster's join tokens")
	case added != nil && added.Generation < config.Trust.GetOldestGeneration():
		return errors.New("this copy of the cluster's folder is from before the last rotation of certificates")
	case added != nil && len(config.JoinKeys) >= maxJoinTokens:
		return fmt.Errorf("a cluster may have at most %d join tokens: revoke some", maxJoinTokens)
	}
	return limits.Check("the size of a change of trust", int64(change.SizeVT()), trustChangeBytes)
}

func isFor(tokenHash []byte) func(*api.JoinKey) bool {
	return func(key *api.JoinKey) bool { return bytes.Equal(key.TokenHash, tokenHash) }
}

// nextTrust gives a new configuration a trust of its own to change.
func nextTrust(config *pb.Config) *pb.Trust {
	if config.Trust = config.Trust.CloneVT(); config.Trust == nil {
		config.Trust = &pb.Trust{}
	}
	config.Trust.Revision = config.Epoch
	return config.Trust
}

func distrustNodes(config *pb.Config, names ...string) {
	trust := nextTrust(config)
	trust.Removed = append(trust.Removed, names...)
}

func applyTrustChange(config *pb.Config, change *api.TrustChange) {
	trust := nextTrust(config)
	trust.OldestGeneration = max(trust.OldestGeneration, change.OldestGeneration)
	if len(change.OperatorTokenHashes) > 0 {
		trust.OperatorTokenHashes = change.OperatorTokenHashes
	}
	revoked := change.RevokeJoinToken
	config.JoinKeys = slices.DeleteFunc(slices.Clone(config.JoinKeys), func(key *api.JoinKey) bool {
		return key.Generation < trust.OldestGeneration || revoked != nil && (len(revoked) == 0 || isFor(revoked)(key))
	})
	if change.AddJoinKey != nil {
		config.JoinKeys = append(config.JoinKeys, change.AddJoinKey)
	}
}

// Distrust shuts some nodes, and the certificates before a generation, out of a cluster that has yet to be founded.
func (s *State) Distrust(removed []string, oldestGeneration uint32) {
	config := shallowCopy(s.config)
	config.Epoch++
	distrustNodes(config, removed...)
	config.Trust.OldestGeneration = oldestGeneration
	s.setConfig(config)
}
