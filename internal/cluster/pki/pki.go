// Package pki makes and checks a cluster's credentials: its certificate authority, node certificates and tokens.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"
)

// ServerName is in every node's certificate. Nodes trust each other for belonging to the cluster, wherever they run.
const ServerName = "branchyard"

// Credentials is PEM text: a certificate, its key, and the authority that signed it.
type Credentials struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NewAuthority makes the credentials that sign all others of one cluster.
func NewAuthority() (Credentials, error) {
	authority := template(0, pkix.Name{CommonName: "Branchyard cluster " + rand.Text()})
	authority.KeyUsage = x509.KeyUsageCertSign
	authority.IsCA, authority.BasicConstraintsValid, authority.MaxPathLenZero = true, true, true
	made, err := signNewKey(authority, nil)
	made.Authority = made.Certificate
	return made, err
}

// Issue is IssueIn for the first generation.
func (c Credentials) Issue(name, role, host string) (Credentials, error) {
	return c.IssueIn(0, name, role, host)
}

// IssueIn signs credentials for a node that clients reach at host, which may be empty. The receiver must be an authority.
func (c Credentials) IssueIn(generation uint32, name, role, host string) (Credentials, error) {
	signer, err := c.keyPair()
	if err != nil {
		return Credentials{}, err
	}
	made, err := signNewKey(nodeTemplate(generation, name, role, host), &signer)
	made.Authority = c.Certificate
	return made, err
}

// A certificate is valid at any plausible date, so that a wrong clock cannot cut a node off.
// Its start, in seconds since 1970, is its generation.
func template(generation uint32, subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:   subject,
		NotBefore: time.Unix(int64(generation), 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

func generationOf(certificate *x509.Certificate) uint32 { return uint32(certificate.NotBefore.Unix()) }

func nodeTemplate(generation uint32, name, role, host string) *x509.Certificate {
	node := template(generation, pkix.Name{CommonName: name, OrganizationalUnit: []string{role}})
	node.DNSNames = []string{ServerName}
	node.KeyUsage = x509.KeyUsageDigitalSignature
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if ip := net.ParseIP(host); ip != nil {
		node.IPAddresses = []net.IP{ip}
	} else if host != "" {
		node.DNSNames = append(node.DNSNames, host)
	}
	return node
}

// NewKey makes a private key, in PEM.
func NewKey() (string, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return encode("PRIVATE KEY", private), err
}

func parseKey(text string) (crypto.Signer, error) {
	key, err := x509.ParsePKCS8PrivateKey(decode(text))
	signer, signs := key.(crypto.Signer)
	if !signs {
		return nil, errors.Join(errors.New("reading a private key"), err)
	}
	return signer, nil
}

// signNewKey makes a key and a certificate for it, self-signed if signer is nil.
func signNewKey(template *x509.Certificate, signer *tls.Certificate) (made Credentials, err error) {
	if made.Key, err = NewKey(); err != nil {
		return made, err
	}
	key, err := parseKey(made.Key)
	if err != nil {
		return made, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	made.Certificate, err = sign(template, key.Public(), signer)
	return made, err
}

func sign(template *x509.Certificate, public crypto.PublicKey, signer *tls.Certificate) (string, error) {
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, public, signer.PrivateKey)
	return encode("CERTIFICATE", certificate), err
}

func encode(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// decode returns the content of the first PEM block, if there is one.
func decode(text string) []byte {
	if block, _ := pem.Decode([]byte(text)); block != nil {
		return block.Bytes
	}
	return nil
}

// keyPair's chain ends with the authority, which clients check against their token.
func (c Credentials) keyPair() (tls.Certificate, error) {
	pair, err := tls.X509KeyPair([]byte(c.Certificate+c.Authority), []byte(c.Key))
	if err != nil {
		return pair, fmt.Errorf("reading credentials: %w", err)
	}
	return pair, nil
}

// Generation returns that of the certificate, or 0 if it cannot be read.
func (c Credentials) Generation() uint32 {
	certificate, err := x509.ParseCertificate(decode(c.Certificate))
	if err != nil {
		return 0
	}
	return generationOf(certificate)
}

// Mutual returns the configuration for both ends of a connection between nodes.
// It accepts whatever the authority stands for. Distrust is for the caller to add.
func (c Credentials) Mutual() (*tls.Config, error) {
	pair, err := c.keyPair()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.Authority))
	return &tls.Config{
		Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS13, ServerName: ServerName,
		// VerifyConnection takes the place of the usual check of the chain, which a joined worker's would not pass.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error { return verifyNode(state.PeerCertificates, roots) },
	}, nil
}
