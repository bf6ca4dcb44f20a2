package egress

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/access"
)

// fake returns a proxy whose resolver and network are made up, and the addresses that it dials.
// Every connection that it makes is an in-memory echo.
func fake(t *testing.T, hosts ...string) (*Proxy, *[]string) {
	t.Helper()
	p := New(func() []string { return hosts })
	names := map[string][]string{
		"api.test": {"203.0.113.7"}, "a.b.wild.test": {"203.0.113.8"}, "wild.test": {"203.0.113.9"},
		"evilwild.test": {"203.0.113.10"}, "inner.test": {"10.1.2.3"}, "mapped.test": {"::ffff:127.0.0.1"},
		"mixed.test": {"192.168.0.1", "203.0.113.11"}, "self.test": {"203.0.113.99"},
	}
	p.resolve = func(_ context.Context, _, host string) (addresses []netip.Addr, err error) {
		for _, text := range names[host] {
			addresses = append(addresses, netip.MustParseAddr(text))
		}
		if addresses == nil {
			err = errors.New("no such host")
		}
		return addresses, err
	}
	p.ownAddresses = func() ([]net.Addr, error) { return []net.Addr{&net.IPNet{IP: net.ParseIP("203.0.113.99")}}, nil }
	dialled := new([]string)
	p.dial = func(_ context.Context, _, address string) (net.Conn, error) {
		*dialled = append(*dialled, address)
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(far, far) }()
		return near, nil
	}
	return p, dialled
}

func ask(t *testing.T, p *Proxy, request string) (int, *bufio.Reader) {
	t.Helper()
	client, served := net.Pipe()
	t.Cleanup(func() { client.Close() })
	go p.Serve(t.Context(), served)
	go func() { _, _ = io.WriteString(client, request) }()
	reader := bufio.NewReader(client)
	response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // the body is the tunnel
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, reader
}

func TestOnlyAllowedDestinationsAreDialled(t *testing.T) {
	for _, c := range []struct {
		allow, target string
		status        int
		dialled       string
	}{
		{"api.test", "api.test:443", 200, "203.0.113.7:443"},
		{"API.test", "api.TEST.:443", 200, "203.0.113.7:443"},
		{"api.test:8443", "api.test:8443", 200, "203.0.113.7:8443"},
		{"api.test", "api.test:22", 403, ""},
		{"api.test", "203.0.113.7:443", 403, ""},
		{"api.test", "wild.test:443", 403, ""},
		{"*.wild.test", "a.b.wild.test:443", 200, "203.0.113.8:443"},
		{"*.wild.test", "wild.test:443", 403, ""},
		{"*.wild.test", "evilwild.test:443", 403, ""},
		{"inner.test", "inner.test:443", 403, ""},
		{"inner.test 10.1.2.3", "inner.test:443", 200, "10.1.2.3:443"},
		{"inner.test 10.1.2.3:80", "inner.test:443", 403, ""},
		{"10.1.2.3", "inner.test:443", 403, ""},
		{"mapped.test", "mapped.test:443", 403, ""},
		{"self.test", "self.test:443", 403, ""},
		{"mixed.test", "mixed.test:443", 200, "203.0.113.11:443"},
		{"[fd00::1]:99", "[fd00::1]:99", 200, "[fd00::1]:99"},
		{"gone.test", "gone.test:443", 502, ""},
	} {
		p, dialled := fake(t, strings.Fields(c.allow)...)
		status, _ := ask(t, p, "CONNECT "+c.target+" HTTP/1.1\r\n\r\n")
		if got := strings.Join(*dialled, " "); status != c.status || got != c.dialled {
			t.Errorf("allowing %s, %s gave %d and dialled %q; want %d and %q", c.allow, c.target, status, got, c.status, c.dialled)
		}
	}
}

func TestBytesSentWithTheRequestEnterTheTunnel(t *testing.T) {
	p, _ := fake(t, "api.test")
	payload := strings.Repeat("early ", maxRequestBytes)
	_, tunnel := ask(t, p, "CONNECT api.test:443 HTTP/1.1\r\n\r\n"+payload)
	echoed := make([]byte, len(payload))
	if _, err := io.ReadFull(tunnel, echoed); err != nil || string(echoed) != payload {
		t.Fatalf("the echo differs (%v)", err)
	}
}

func TestOtherRequestsAreRefused(t *testing.T) {
	for request, want := range map[string]int{
		"GET http://api.test/ HTTP/1.1\r\n\r\n": 405,
		"\x16\x03\x01 garbage\n":                400,
		"CONNECT api.test:443 HTTP/1.1\r\nX: " + strings.Repeat("x", maxRequestBytes) + "\r\n\r\n": 400,
	} {
		p, dialled := fake(t, "api.test")
		if status, _ := ask(t, p, request); status != want || len(*dialled) > 0 {
			t.Errorf("%.30q gave %d and dialled %v; want %d", request, status, *dialled, want)
		}
	}
}

func TestPrivateAddresses(t *testing.T) {
	for _, text := range strings.Fields("127.0.0.2 0.0.0.0 10.0.0.1 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 " +
		"224.0.0.1 255.255.255.255 :: ::1 fe80::1 fd12::1 64:ff9b::a00:1 2002:a00:1::") {
		if !private(netip.MustParseAddr(text), nil) {
			t.Errorf("%s counts as public", text)
		}
	}
}

func TestBadAllowlistsAreRefused(t *testing.T) {
	for _, entry := range []string{"", "*", "https://api.test", "api.test/v1", "api.test:0", "api.test:x", "a..test", "*.10.0.0.1", "a b"} {
		if _, err := access.ParseHosts([]string{entry}); err == nil {
			t.Errorf("%q was accepted", entry)
		}
	}
}

func TestAWithdrawnHostIsRefusedAndItsTunnelsEnd(t *testing.T) {
	const request = "CONNECT api.test:443 HTTP/1.1\r\n\r\n"
	p, _ := fake(t)
	var hosts atomic.Pointer[[]string]
	hosts.Store(&[]string{"api.test"})
	p.hosts = func() []string { return *hosts.Load() }
	before, tunnel := ask(t, p, request)
	hosts.Store(&[]string{"wild.test"})
	if after, _ := ask(t, p, request); before != http.StatusOK || after != http.StatusForbidden {
		t.Errorf("the proxy answered %d, and then %d", before, after)
	}
	if _, err := tunnel.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the tunnel gave %v", err)
	}
}
