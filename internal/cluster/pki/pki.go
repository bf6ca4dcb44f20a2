// Package pki makes and checks a cluster's credentials: its certificate authority, node certificates and tokens.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

// serverName is in every node's certificate. Nodes trust each other for belonging to the cluster, wherever they run.
const serverName = "branchyard"

// Credentials is PEM text: a certificate, its key, and the authority that signed it.
type Credentials struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

// NewAuthority makes the credentials that sign all others of one cluster.
func NewAuthority() (Credentials, error) {
	made, err := sign(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Branchyard cluster " + rand.Text()},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
	made.Authority = made.Certificate
	return made, err
}

// Issue signs credentials for a node that clients reach at host, which may be empty. The receiver must be an authority.
func (c Credentials) Issue(name, role, host string) (Credentials, error) {
	signer, err := c.keyPair()
	if err != nil {
		return Credentials{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role}},
		DNSNames:    []string{serverName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else if host != "" {
		template.DNSNames = append(template.DNSNames, host)
	}
	made, err := sign(template, &signer)
	made.Authority = c.Certificate
	return made, err
}

// sign makes a key and a certificate for it, self-signed if signer is nil. It is valid at any plausible
// date, so that a wrong clock cannot cut a node off.
func sign(template *x509.Certificate, signer *tls.Certificate) (Credentials, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Credentials{}, err
	}
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return Credentials{}, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return Credentials{Certificate: encode("CERTIFICATE", certificate), Key: encode("PRIVATE KEY", private)}, err
}

func encode(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// keyPair's chain ends with the authority, which clients check against their token.
func (c Credentials) keyPair() (tls.Certificate, error) {
	pair, err := tls.X509KeyPair([]byte(c.Certificate+c.Authority), []byte(c.Key))
	if err != nil {
		return pair, fmt.Errorf("reading credentials: %w", err)
	}
	return pair, nil
}

// Mutual returns the configuration for both ends of a connection between nodes.
func (c Credentials) Mutual() (*tls.Config, error) {
	pair, err := c.keyPair()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.Authority))
	return &tls.Config{
		Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS13,
		RootCAs: roots, ServerName: serverName,
		ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
	}, nil
}
