// Package hiddenkey lets a sandbox use a key that it cannot read.
//
// The invariant: a hidden key's bytes are never in a sandbox, and so in no log, receipt, snapshot, backup or commit,
// and they leave the worker only in a request's headers, over verified TLS, to one of the key's hosts.
//
// A sandbox is given only secrets.Placeholder. Its connections to a key's host end here, under an Authority that it
// trusts. Each is tied to one destination before the sandbox has sent a byte of it. One function, exchange.ServeHTTP,
// puts keys in, and all that it answers passes one writer, maskedReply, which takes them out.
package hiddenkey

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

const (
	// greetingTime bounds a handshake, and the reading of a request's headers.
	greetingTime = 30 * time.Second
	// idleTime is how long an unused connection keeps one of its sandbox's few places.
	idleTime       = 90 * time.Second
	maxHeaderBytes = 256 << 10
)

// quiet takes what net/http would log, which may quote a reply.
func quiet() *log.Logger { return log.New(io.Discard, "", 0) }

// quietTransports drops the one line that a transport writes to the standard log, which quotes what a host sent unasked.
var quietTransports = sync.OnceFunc(func() { log.SetOutput(withoutReplies{log.Writer()}) })

type withoutReplies struct{ log io.Writer }

func (w withoutReplies) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("Unsolicited response")) {
		return len(line), nil
	}
	return w.log.Write(line)
}

// Keys serves one command's connections to the hosts of its tenant's hidden keys. It is an egress.Interceptor.
type Keys struct {
	authority *Authority
	current   func() []*api.HiddenKey
	// roots verify the real hosts. Nil means the worker's own.
	roots *x509.CertPool

	mu sync.Mutex
	// known has every value that the command may have sent, since a host may echo one that has been replaced.
	known []string
	forms forms
}

// New returns the keys that current lists. It is asked again for each request.
func New(authority *Authority, current func() []*api.HiddenKey) *Keys {
	quietTransports()
	return &Keys{authority: authority, current: current}
}

// Wants reports whether some key is for a destination.
func (k *Keys) Wants(to access.Destination) bool {
	return slices.ContainsFunc(k.current(), func(key *api.HiddenKey) bool { return isFor(key, to) })
}

func isFor(key *api.HiddenKey, to access.Destination) bool {
	return slices.ContainsFunc(key.Hosts, func(host string) bool {
		parsed, err := access.ParseDestination(host)
		return err == nil && parsed == to
	})
}

// take returns the keys that may go to a destination now, and what to mask in its reply.
func (k *Keys) take(to access.Destination) (usable []*api.HiddenKey, masked forms) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range k.current() {
		if isFor(key, to) {
			usable = append(usable, key)
		}
		if !slices.Contains(k.known, key.Value) {
			k.known, k.forms = append(k.known, key.Value), k.forms.with(echoesOf(key.Value)...)
		}
	}
	return usable, k.forms
}

// Serve stands in for a destination on one connection, until that or ctx ends. dial connects to the real one.
func (k *Keys) Serve(ctx context.Context, client net.Conn, to access.Destination, dial func(context.Context) (net.Conn, error)) {
	// With one request at a time, a connection takes no more of the worker's descriptors than a tunnel does.
	var http1 http.Protocols
	http1.SetHTTP1(true)
	transport := &http.Transport{
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return k.connect(ctx, to, dial) },
		Protocols:      &http1, MaxConnsPerHost: 1, DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
	}
	defer transport.CloseIdleConnections()
	closed := make(chan struct{})
	server := &http.Server{
		Handler: exchange{k, to, transport}, Protocols: &http1, ErrorLog: quiet(),
		ReadHeaderTimeout: greetingTime, IdleTimeout: idleTime, MaxHeaderBytes: maxHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(closed)
			}
		},
	}
	secured := tls.Server(client, &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return k.authority.issue(to) },
		NextProtos:     []string{"http/1.1"}, SessionTicketsDisabled: true,
	})
	_ = server.Serve(&oneConnection{secured, client.LocalAddr()}) // it fails at the second Accept, and serves the first
	<-closed
}

// connect returns a connection to a host that has proved its name.
func (k *Keys) connect(ctx context.Context, to access.Destination, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	conn, err := dial(ctx)
	if err != nil {
		return nil, notConnected{err}
	}
	ctx, cancel := context.WithTimeout(ctx, greetingTime)
	defer cancel()
	secured := tls.Client(conn, &tls.Config{ServerName: hostOf(to), RootCAs: k.roots, NextProtos: []string{"http/1.1"}})
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, notConnected{fmt.Errorf("the worker cannot verify %s, so it sent no key: %w", hostOf(to), err)}
	}
	return secured, nil
}

func hostOf(to access.Destination) string {
	if to.Name != "" {
		return to.Name
	}
	return to.Address.String()
}

// oneConnection is a net.Listener.
type oneConnection struct {
	waiting net.Conn
	address net.Addr
}

func (l *oneConnection) Accept() (conn net.Conn, err error) {
	if conn, l.waiting = l.waiting, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConnection) Close() error   { return nil }
func (l *oneConnection) Addr() net.Addr { return l.address }
