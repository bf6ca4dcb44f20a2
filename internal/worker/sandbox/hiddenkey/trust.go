package hiddenkey

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"software.sslmate.com/src/go-pkcs12"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

// The files of a folder that Trust makes. Most programs can only be given a whole list of authorities, and Node an addition.
const bundleFile, extraFile, javaFile = "/bundle.pem", "/extra.pem", "/bundle.p12"

// wgetFile has an image's settings for wget, and names the list. Built with GnuTLS, wget reads no variable that does.
const wgetFile = "/wgetrc"

const (
	extraVariable  = "NODE_EXTRA_CA_CERTS"
	maxBundleBytes = 4 << 20
)

// bundleVariables each name a whole list. The first serves OpenSSL, Go, Python and Codex.
var bundleVariables = []string{
	"SSL_CERT_FILE", "CURL_CA_BUNDLE", "GIT_SSL_CAINFO", "REQUESTS_CA_BUNDLE", "PIP_CERT", "CARGO_HTTP_CAINFO", "AWS_CA_BUNDLE",
}

// systemBundles are where distributions keep their list.
var systemBundles = []string{
	"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem",
}

// JavaOptions lead the JVM to the authority. The store has no password, and opens with any.
const JavaOptions = "-Djavax.net.ssl.trustStore=" + confine.TrustDir + javaFile + " -Djavax.net.ssl.trustStoreType=PKCS12"

// Environment leads other programs to it.
func Environment() []string {
	pairs := []string{extraVariable + "=" + confine.TrustDir + extraFile, "SYSTEM_WGETRC=" + confine.TrustDir + wgetFile}
	for _, name := range bundleVariables {
		pairs = append(pairs, name+"="+confine.TrustDir+bundleFile)
	}
	return pairs
}

// Trust returns a folder for confine.TrustDir. Its lists have the authority, and all that a root trusts by itself or
// by its image's variables. An empty rootfs is the worker's own, whose list also serves a root that has none.
func (a *Authority) Trust(rootfs string, imageEnv []string) (string, error) {
	bundle := firstBundle(rootfs)
	if len(bundle) == 0 {
		bundle = firstBundle("/")
	}
	var extra []byte
	for _, pair := range imageEnv {
		if name, file, _ := strings.Cut(pair, "="); name == extraVariable {
			extra = readIn(rootfs, file)
		} else if slices.Contains(bundleVariables, name) {
			bundle = append(bundle, readIn(rootfs, file)...)
		}
	}
	wget := append(readIn(rootfs, "/etc/wgetrc"), "ca_certificate = "+confine.TrustDir+bundleFile+"\n"...)
	folder := filepath.Join(a.dir, fmt.Sprintf("%x-%x-%x", sha256.Sum256(bundle), sha256.Sum256(extra), sha256.Sum256(wget)))
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, err := os.Stat(folder); err == nil {
		return folder, nil
	}
	if err := a.write(folder+".new", bundle, extra, wget); err != nil {
		return "", fmt.Errorf("write the authority for hidden keys: %w", err)
	}
	return folder, os.Rename(folder+".new", folder)
}

func firstBundle(rootfs string) []byte {
	for _, name := range systemBundles {
		if text := readIn(rootfs, name); len(text) > 0 {
			return text
		}
	}
	return nil
}

// readIn returns a regular file of a root that may be hostile, with a final newline. What it cannot read, a program
// in that root could not trust either.
func readIn(rootfs, name string) []byte {
	root, err := os.Open(rootfs)
	if err != nil {
		return nil
	}
	defer root.Close()
	fd, err := confine.OpenInRoot(int(root.Fd()), name, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), name)
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	text := make([]byte, min(info.Size(), maxBundleBytes))
	if _, err := io.ReadFull(file, text); err != nil {
		return nil
	}
	return append(text, '\n')
}

func (a *Authority) write(folder string, bundle, extra, wget []byte) error {
	all := a.joining(bundle)
	entries := make([]pkcs12.TrustStoreEntry, len(all))
	for i, certificate := range all {
		entries[i] = pkcs12.TrustStoreEntry{Cert: certificate, FriendlyName: strconv.Itoa(i)} // subjects can be the same
	}
	store, err := pkcs12.Passwordless.EncodeTrustStoreEntries(entries, "")
	// The agent is another user, and the worker may have any umask.
	err = errors.Join(err, os.MkdirAll(folder, 0o755), os.Chmod(folder, 0o755))
	for name, content := range map[string][]byte{bundleFile: asPEM(all), extraFile: asPEM(a.joining(extra)), javaFile: store, wgetFile: wget} {
		err = errors.Join(err, os.WriteFile(folder+name, content, 0o644), os.Chmod(folder+name, 0o644))
	}
	return err
}

// joining returns the authority's certificate, and each that is in some PEM text, once.
func (a *Authority) joining(text []byte) []*x509.Certificate {
	all, seen := []*x509.Certificate{a.certificate}, map[string]bool{}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && !seen[string(block.Bytes)] {
			all, seen[string(block.Bytes)] = append(all, certificate), true
		}
	}
	return all
}

func asPEM(certificates []*x509.Certificate) (text []byte) {
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return text
}
