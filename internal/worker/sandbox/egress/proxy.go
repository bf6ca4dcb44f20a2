// Package egress lets sandboxes reach the hosts that their tenant is allowed.
//
// It speaks only HTTP CONNECT, which is what clients send to an HTTPS_PROXY, and never sees inside a
// tunnel, though it may hand one to an Interceptor. It resolves a name once and dials the address that it checked, so a
// name cannot change between.
package egress

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

const (
	maxRequestBytes = 16 << 10
	// connectTime bounds reading the request, then resolving and dialling, and a server's silence once its client has finished.
	connectTime = 30 * time.Second
	// reviewInterval is how long a tunnel may outlast its permission.
	reviewInterval = time.Second
)

// errForbidden marks a destination that the allowlist does not permit.
var errForbidden = errors.New("the tenant may not reach")

// An Interceptor stands in for some of the allowed destinations.
type Interceptor interface {
	Wants(access.Destination) bool
	// Serve returns once it has done with the client. dial connects to the real destination, by the proxy's rules.
	Serve(ctx context.Context, client net.Conn, to access.Destination, dial func(context.Context) (net.Conn, error))
}

// Proxy serves HTTP CONNECT for one allowlist.
type Proxy struct {
	// Interceptor may be nil.
	Interceptor Interceptor

	hosts   func() []string
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	// ownAddresses lists this machine's, where the cluster's own ports are.
	ownAddresses func() ([]net.Addr, error)
}

// New returns a proxy for an allowlist that may change. An entry is a name, a pattern such as *.example.com, or an
// IP address, with an optional :port. The default port is 443.
func New(hosts func() []string) *Proxy {
	return &Proxy{
		hosts: hosts, resolve: net.DefaultResolver.LookupNetIP, dial: new(net.Dialer).DialContext,
		ownAddresses: net.InterfaceAddrs,
	}
}

// permits reports whether the allowlist, as it is now, has all of some destinations.
func (p *Proxy) permits(needed ...access.Destination) bool {
	allowed, err := access.ParseHosts(p.hosts())
	return err == nil && !slices.ContainsFunc(needed, func(d access.Destination) bool { return !allowed.Permits(d) })
}

// Serve handles one client's connection until it or ctx ends. It fits sandbox.Command.Proxy.
func (p *Proxy) Serve(ctx context.Context, client net.Conn) {
	defer client.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer context.AfterFunc(ctx, func() { client.Close() })()

	// Deadlines and writes fail only on a closed connection, which the next read reports.
	_ = client.SetReadDeadline(time.Now().Add(connectTime))
	bounded := &io.LimitedReader{R: client, N: maxRequestBytes}
	reader := bufio.NewReader(bounded)
	request, err := http.ReadRequest(reader)
	if err != nil {
		refuse(client, http.StatusBadRequest, errors.New("that is not an HTTP request"))
		return
	}
	if request.Method != http.MethodConnect {
		refuse(client, http.StatusMethodNotAllowed, errors.New("only CONNECT is served: use an https address"))
		return
	}
	wanted, err := access.ParseDestination(request.Host)
	if err != nil || !p.permits(wanted) {
		refuse(client, http.StatusForbidden, fmt.Errorf("%w %s: it is not among the tenant's allowed hosts", errForbidden, request.Host))
		return
	}
	var needed atomic.Pointer[[]access.Destination]
	needed.Store(&[]access.Destination{wanted})
	dial := func(ctx context.Context) (net.Conn, error) {
		server, permitted, err := p.connect(ctx, request.Host, wanted)
		if err == nil {
			needed.Store(&permitted)
		}
		return server, err
	}
	establish := func() resumed {
		go func() {
			defer end()
			for p.permits(*needed.Load()...) && sleep.For(ctx, reviewInterval) {
				continue
			}
		}()
		_ = client.SetReadDeadline(time.Time{})
		_, _ = io.WriteString(client, "HTTP/1.1 200 Connection established\r\n\r\n")
		bounded.N = 0 // the reader now gives only what the client sent early
		return resumed{client, io.MultiReader(reader, client)}
	}
	if p.Interceptor != nil && p.Interceptor.Wants(wanted) {
		p.Interceptor.Serve(ctx, establish(), wanted, dial)
		return
	}
	server, err := dial(ctx)
	if errors.Is(err, errForbidden) {
		refuse(client, http.StatusForbidden, err)
		return
	} else if err != nil {
		refuse(client, http.StatusBadGateway, err)
		return
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	tunnel(client, establish().rest, server)
}

// resumed is a client's connection, from the end of its CONNECT request.
type resumed struct {
	net.Conn
	rest io.Reader
}

func (r resumed) Read(into []byte) (int, error) { return r.rest.Read(into) }

func tunnel(client net.Conn, requests io.Reader, server net.Conn) {
	var both sync.WaitGroup
	replies := &replies{server: server}
	both.Go(func() {
		relay(server, requests)
		replies.linger()
	})
	relay(client, replies)
	both.Wait()
}

// replies is what a server sends. A client that has finished sending may be gone, and nothing tells until it is sent
// something. So from then on, a silent server has only so long.
type replies struct {
	server    net.Conn
	lingering atomic.Bool
}

func (r *replies) linger() {
	r.lingering.Store(true)
	_ = r.server.SetReadDeadline(time.Now().Add(connectTime))
}

func (r *replies) Read(into []byte) (int, error) {
	if r.lingering.Load() {
		r.linger()
	}
	return r.server.Read(into)
}

// connect dials a destination, which its client called target, at an address that the allowlist permits. It also returns
// what the list had to permit.
func (p *Proxy) connect(ctx context.Context, target string, wanted access.Destination) (_ net.Conn, _ []access.Destination, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	addresses := []netip.Addr{wanted.Address}
	if wanted.Name != "" {
		if addresses, err = p.resolve(ctx, "ip", wanted.Name); err != nil || len(addresses) == 0 {
			return nil, nil, fmt.Errorf("cannot resolve %s", wanted.Name)
		}
	}
	own, err := p.ownAddresses()
	if err != nil {
		return nil, nil, err
	}
	var dialErr error
	for _, address := range addresses {
		address = address.Unmap()
		needed := []access.Destination{wanted}
		if private(address, own) {
			needed = append(needed, access.Destination{Address: address, Port: wanted.Port})
		}
		if !p.permits(needed...) {
			continue
		}
		var server net.Conn
		if server, dialErr = p.dial(ctx, "tcp", netip.AddrPortFrom(address, wanted.Port).String()); dialErr == nil {
			return server, needed, nil
		}
	}
	if dialErr != nil {
		return nil, nil, fmt.Errorf("cannot connect to %s: %w", target, dialErr)
	}
	return nil, nil, fmt.Errorf("%w %s: it resolves to a private address that the operator has not listed", errForbidden, target)
}

// refuse gives the reason in the status line too, since many clients show nothing else.
func refuse(client net.Conn, status int, reason error) {
	line := strconv.QuoteToASCII(reason.Error())
	body := "branchyard proxy: " + reason.Error() + "\n"
	fmt.Fprintf(client, "HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		status, line[1:len(line)-1], len(body), body)
}

// relay copies one direction of a tunnel, and passes its end on.
func relay(to net.Conn, from io.Reader) {
	_, err := io.Copy(to, from)
	if half, ok := to.(interface{ CloseWrite() error }); !ok || err != nil || half.CloseWrite() != nil {
		to.Close()
	}
}

// private reports whether an address is off the public internet, or is one of this machine's own.
func private(address netip.Addr, own []net.Addr) bool {
	if !address.IsGlobalUnicast() || address.IsPrivate() || address.Zone() != "" {
		return true
	}
	inRange := func(prefix string) bool { return netip.MustParsePrefix(prefix).Contains(address) }
	isOwn := func(candidate net.Addr) bool {
		network, ok := candidate.(*net.IPNet)
		return ok && network.IP.Equal(address.AsSlice())
	}
	return slices.ContainsFunc(reserved, inRange) || slices.ContainsFunc(own, isOwn)
}

// reserved are the ranges that are not on the public internet, or that wrap an IPv4 address,
// beyond those that netip knows.
var reserved = []string{
	"0.0.0.0/8", "100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15", "240.0.0.0/4",
	"::/96", "64:ff9b::/32", "2001::/32", "2002::/16", "fec0::/10",
}
