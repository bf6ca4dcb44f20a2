package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"slices"
)

// The key that clients trust
//
// Clients have no list of removed nodes, so no node may hold a key that they accept. That key is derived from two
// secrets: a seed in the gateway's file, and a share in each sequencer's. A sequencer signs each client's handshake,
// and does so only for a gateway that the cluster trusts. Among nodes, the gateway has a certificate in a role that
// clients refuse.

const roleGateway, roleGatewayNode = "gateway", "gateway node"

// ErrNoSigner is a client's verdict on a gateway that shows its certificate for nodes. It follows the gateway's name.
var ErrNoSigner = errors.New("cannot reach a sequencer, or has been removed")

// A SplitKey is a gateway's part of the credentials that it shows to clients.
type SplitKey struct {
	Certificate string `json:"certificate"`
	Seed        []byte `json:"seed"`
}

// Roles returns the roles among nodes of a certificate that has been verified.
func Roles(certificate *x509.Certificate) []string {
	if slices.Contains(certificate.Subject.OrganizationalUnit, roleGatewayNode) {
		return []string{roleGateway}
	}
	return certificate.Subject.OrganizationalUnit
}

// SigningShare returns the sequencers' part of every SplitKey. The receiver must be an authority.
func (c Credentials) SigningShare() []byte { return mix(decode(c.Key), []byte("signing share")) }

func mix(secret, text []byte) []byte {
	sum := hmac.New(sha256.New, secret)
	sum.Write(text)
	return sum.Sum(nil)
}

func wholeKey(share, seed []byte) (*ecdsa.PrivateKey, error) {
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), mix(share, seed))
}

// IssueGateway is IssueIn for a gateway whose key is split. The credentials are for other nodes only.
func (c Credentials) IssueGateway(generation uint32, name, host string) (Credentials, *SplitKey, error) {
	signer, err := c.keyPair()
	if err != nil {
		return Credentials{}, nil, err
	}
	split := &SplitKey{Seed: []byte(rand.Text())}
	key, err := wholeKey(c.SigningShare(), split.Seed)
	if err != nil {
		return Credentials{}, nil, err
	}
	split.Certificate, err = sign(nodeTemplate(generation, name, roleGateway, host), key.Public(), &signer)
	if err != nil {
		return Credentials{}, nil, err
	}
	node, err := c.IssueIn(generation, name, roleGatewayNode, "")
	return node, split, err
}

// SignHandshake is a sequencer's part in a handshake.
func SignHandshake(share, seed, digest []byte) ([]byte, error) {
	key, err := wholeKey(share, seed)
	if err != nil {
		return nil, err
	}
	return ecdsa.SignASN1(rand.Reader, key, digest)
}

// TLS returns a certificate for a server, which calls sign in each handshake for the result of SignHandshake.
func (k *SplitKey) TLS(authority string, sign func(digest []byte) ([]byte, error)) (tls.Certificate, error) {
	leaf, err := x509.ParseCertificate(decode(k.Certificate))
	if err != nil {
		return tls.Certificate{}, err
	}
	chain := [][]byte{leaf.Raw, decode(authority)}
	return tls.Certificate{Certificate: chain, Leaf: leaf, PrivateKey: remoteKey{leaf.PublicKey, sign}}, nil
}

type remoteKey struct {
	public crypto.PublicKey
	sign   func(digest []byte) ([]byte, error)
}

func (k remoteKey) Public() crypto.PublicKey { return k.public }

func (k remoteKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	return k.sign(digest)
}
