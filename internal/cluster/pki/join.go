package pki

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// Joining
//
// The authority's key stays with the operator, and its certificate allows no intermediate authority. So for each join
// token it certifies a signing key in a role of its own. Nodes accept what such a key has signed, but only as a worker.
// A joined worker's chain is its certificate, the signing key's, and the authority's.

const roleSigner, roleWorker = "join signer", "worker"

// nameBytes is how much of the hash of a worker's key is in its name.
const nameBytes = 10

func signingKey(token string, salt []byte) ed25519.PrivateKey {
	seed := hmac.New(sha256.New, salt)
	seed.Write([]byte(token))
	return ed25519.NewKeyFromSeed(seed.Sum(nil))
}

// NewJoinKey returns what gateways need to admit the workers that present a token. The receiver must be an authority.
func (c Credentials) NewJoinKey(token string, generation uint32) (*api.JoinKey, error) {
	authority, err := c.keyPair()
	if err != nil {
		return nil, err
	}
	key := &api.JoinKey{TokenHash: HashToken(token), Salt: []byte(rand.Text()), Generation: generation}
	signer := nodeTemplate(generation, roleSigner, roleSigner, "")
	key.Certificate, err = sign(signer, signingKey(token, key.Salt).Public(), &authority)
	return key, err
}

// PublicKey returns the public half of a key from NewKey, in PKIX form.
func PublicKey(private string) ([]byte, error) {
	key, err := parseKey(private)
	if err != nil {
		return nil, err
	}
	return x509.MarshalPKIXPublicKey(key.Public())
}

// Admit certifies a worker's public key. The name follows from the key, so that no worker can choose another's.
func Admit(key *api.JoinKey, token string, publicKey []byte) (name, certificate string, err error) {
	public, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return "", "", err
	}
	canonical, err := x509.MarshalPKIXPublicKey(public)
	if err != nil {
		return "", "", err
	}
	signer, err := x509.ParseCertificate(decode(key.Certificate))
	if err != nil {
		return "", "", err
	}
	sum := sha256.Sum256(canonical)
	name = roleWorker + "-" + strings.ToLower(base32.StdEncoding.EncodeToString(sum[:nameBytes]))
	worker := nodeTemplate(key.Generation, name, roleWorker, "")
	certificate, err = sign(worker, public, &tls.Certificate{Leaf: signer, PrivateKey: signingKey(token, key.Salt)})
	return name, certificate + key.Certificate, err
}

// IsJoinedName reports whether a name has the form that Admit gives.
func IsJoinedName(name string) bool {
	suffix, found := strings.CutPrefix(name, roleWorker+"-")
	sum, err := base32.StdEncoding.DecodeString(strings.ToUpper(suffix))
	return found && err == nil && len(sum) == nameBytes
}

// signedByAuthority returns the certificate in a node's chain that the authority must have signed.
func signedByAuthority(chain []*x509.Certificate) *x509.Certificate {
	if len(chain) > 1 && slices.Contains(chain[1].Subject.OrganizationalUnit, roleSigner) {
		return chain[1]
	}
	return chain[0]
}

func verifyNode(chain []*x509.Certificate, roots *x509.CertPool) error {
	if len(chain) == 0 {
		return errors.New("a node must show its certificate")
	}
	node, signed := chain[0], signedByAuthority(chain)
	switch roles := node.Subject.OrganizationalUnit; {
	case slices.Contains(roles, roleSigner):
		return errors.New("a key that signs workers is not a node")
	case signed != node && !slices.Equal(roles, []string{roleWorker}):
		return errors.New("only a worker can join with a token")
	case signed != node:
		if err := signed.CheckSignature(node.SignatureAlgorithm, node.RawTBSCertificate, node.Signature); err != nil {
			return err
		}
	}
	if _, err := signed.Verify(x509.VerifyOptions{Roots: roots, DNSName: ServerName}); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// Peer returns the name and the generation of a node whose chain has been verified.
func Peer(chain []*x509.Certificate) (name string, generation uint32) {
	return chain[0].Subject.CommonName, generationOf(signedByAuthority(chain))
}
