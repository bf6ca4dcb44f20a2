package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// signHedge is how long a sequencer has to sign before the next is asked too.
const signHedge = 50 * time.Millisecond

// signerLasts is how long after one signature the next is expected to succeed.
const signerLasts = time.Second

// signHandshake is served by every sequencer that has lately heard from a leader. See pki.SplitKey.
var signHandshake = rpc.Method[pb.Handshake, pb.Handshake]{
	ID: 160, Name: "sign a handshake", From: []string{identity.Gateway},
}

func (n *Node) serveHandshake(_ context.Context, request *pb.Handshake) (*pb.Handshake, error) {
	if len(n.Settings.SigningShare) == 0 {
		return nil, fmt.Errorf("%s has no signing share: restart it with its new file", n.Name)
	}
	if err := n.checkTrustIsRecent(); err != nil {
		return nil, err
	}
	signature, err := pki.SignHandshake(n.Settings.SigningShare, request.Seed, request.Digest)
	return &pb.Handshake{Signature: signature}, err
}

// httpTLS returns the configuration of the node's HTTP port.
func (n *Node) httpTLS() (*tls.Config, error) {
	config := &tls.Config{Certificates: n.tls.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	if n.Settings.SplitKey == nil {
		return config, nil
	}
	certificate, err := n.Settings.SplitKey.TLS(n.Settings.Credentials.Authority, n.askForSignature)
	// A session that was resumed would need no signature.
	config.Certificates, config.SessionTicketsDisabled = nil, true
	// With no signer the gateway shows its own certificate. No client trusts that, but it tells them what is wrong, and
	// lets probes reach /healthz. Python, which asks for pki.ServerName, tries another gateway only if the handshake fails.
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == pki.ServerName || n.hasSigner() {
			return &certificate, nil
		}
		return &n.tls.Certificates[0], nil
	}
	return config, err
}

// hasSigner reports whether a sequencer signs for this gateway. It asks, unless one has just done so.
func (n *Node) hasSigner() bool {
	if last := n.signedAt.Load(); last != nil && !n.unsigned.Load() && time.Since(*last) < signerLasts {
		return true
	}
	_, err := n.askForSignature(make([]byte, sha256.Size))
	return err == nil
}

func (n *Node) askForSignature(digest []byte) ([]byte, error) {
	type answer struct {
		signature []byte
		err       error
	}
	signers := n.signers()
	request, answers := &pb.Handshake{Seed: n.Settings.SplitKey.Seed, Digest: digest}, make(chan answer, len(signers))
	var failures []error
	for asked := 0; len(failures) < len(signers); asked++ {
		if asked < len(signers) {
			signHandshake.Go(signers[asked], request, func(reply *pb.Handshake, err error) {
				answers <- answer{reply.GetSignature(), err}
			})
		}
		select {
		case a := <-answers:
			if a.err == nil {
				n.unsigned.Store(false)
				n.signedAt.Store(new(time.Now()))
				return a.signature, nil
			}
			failures = append(failures, a.err)
		case <-time.After(signHedge):
		}
	}
	err := cmp.Or(errors.Join(failures...), errors.New("it knows of no sequencer"))
	if !n.unsigned.Swap(true) {
		n.Log.Error("clients cannot connect, since no sequencer signs for this gateway", "error", err)
	}
	return nil, err
}

// signers returns the sequencers in random order, with the silent ones last.
func (n *Node) signers() (order []*rpc.Client) {
	addresses := n.Sequencers(n.config.Load())
	for _, i := range rand.Perm(len(addresses)) {
		if signer := n.Peers.To(addresses[i]); signer.Silent() {
			order = append(order, signer)
		} else {
			order = slices.Insert(order, 0, signer)
		}
	}
	return order
}
