package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A token is "by1.<cluster>.<secret>". The middle part is a fingerprint of the cluster's authority, so
// that a client needs nothing else to know that it is talking to the right cluster before it sends the secret.
// Once certificates have been rotated, the secret starts with the oldest generation that a gateway's may have, and a dash.
const tokenPrefix = "by1"

// Cluster returns the fingerprint that identifies the cluster of these credentials.
func (c Credentials) Cluster() string { return fingerprint(c.Authority) }

func fingerprint(authority string) string {
	sum := sha256.Sum256([]byte(authority))
	return base64.RawURLEncoding.EncodeToString(sum[:18])
}

// NewToken makes a token for the cluster of these credentials. Store only its HashToken.
func (c Credentials) NewToken(oldestGeneration uint32) string {
	secret := rand.Text()
	if oldestGeneration > 0 {
		secret = fmt.Sprint(oldestGeneration, "-", secret)
	}
	return tokenPrefix + "." + c.Cluster() + "." + secret
}

// ClusterOf returns the Cluster of the credentials that made a token.
func ClusterOf(token string) string {
	_, rest, _ := strings.Cut(token, ".")
	cluster, _, _ := strings.Cut(rest, ".")
	return cluster
}

// HashToken returns what the cluster keeps of a token.
func HashToken(token string) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

// ClientTLS returns a configuration that trusts only the gateways of the token's cluster.
func ClientTLS(token string) (*tls.Config, error) {
	parts := strings.Split(token, ".")
	if len(parts) != 3 || parts[0] != tokenPrefix {
		return nil, errors.New(`this is not a Branchyard token: those start with "by1."`)
	}
	var oldest uint64
	if number, _, found := strings.Cut(parts[2], "-"); found {
		oldest, _ = strconv.ParseUint(number, 10, 32) // the cluster refuses a token that was mistyped
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // replaced by VerifyConnection, whose root is the pinned authority
		VerifyConnection: func(state tls.ConnectionState) error {
			leaf, authority := state.PeerCertificates[0], state.PeerCertificates[len(state.PeerCertificates)-1]
			if fingerprint(encode("CERTIFICATE", authority.Raw)) != parts[1] {
				return errors.New("the token is for another cluster")
			}
			if slices.Contains(leaf.Subject.OrganizationalUnit, roleGatewayNode) {
				return fmt.Errorf("%q %w", leaf.Subject.CommonName, ErrNoSigner)
			}
			if !slices.Contains(leaf.Subject.OrganizationalUnit, roleGateway) {
				return errors.New("this node is not a gateway")
			}
			if uint64(generationOf(leaf)) < oldest {
				return errors.New("this gateway's certificate was retired before the token was made")
			}
			roots := x509.NewCertPool()
			roots.AddCert(authority)
			_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: ServerName})
			return err
		},
	}, nil
}
