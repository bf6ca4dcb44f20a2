package hiddenkey

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

// Authority vouches for one worker, to its own sandboxes, as the hosts of hidden keys. Its keys are only in memory.
// It is safe for concurrent use.
type Authority struct {
	certificate  *x509.Certificate
	key, hostKey *ecdsa.PrivateKey

	// dir holds the folders that Trust makes, under mu.
	dir string
	mu  sync.Mutex
}

// NewAuthority makes an authority, and empties a folder for it.
func NewAuthority(dir string) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	hostKey, hostErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err = errors.Join(err, hostErr, os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	a := &Authority{key: key, hostKey: hostKey}
	if a.dir, err = filepath.EvalSymlinks(dir); err != nil {
		return nil, err
	}
	template := newTemplate("Branchyard hidden keys", 20*365)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	a.certificate, err = x509.ParseCertificate(der)
	return a, err
}

func newTemplate(name string, days int) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(0, 0, days), BasicConstraintsValid: true,
	}
}

// issue returns a certificate for one connection.
func (a *Authority) issue(to access.Destination) (*tls.Certificate, error) {
	template := newTemplate("Branchyard proxy", 7)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if to.Name != "" {
		template.DNSNames = []string{to.Name}
	} else {
		template.IPAddresses = []net.IP{to.Address.AsSlice()}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.certificate, a.hostKey.Public(), a.key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: a.hostKey}, err
}
