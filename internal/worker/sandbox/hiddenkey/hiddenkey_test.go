package hiddenkey

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"software.sslmate.com/src/go-pkcs12"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/sandbox/egress"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

const value = "sk-Re4l/Key+0f_the&tenant"

var placeholder = secrets.Placeholder("KEY")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// yard is a proxy with one key for host, and a client as in a sandbox. It may also reach other.
type yard struct {
	t           *testing.T
	host, other *httptest.Server
	keys        *Keys
	tenant      atomic.Pointer[api.Tenant]
	proxy       string
	trusted     *x509.CertPool
	client      *http.Client
}

func newYard(t *testing.T, serve http.HandlerFunc) *yard {
	y := &yard{t: t, host: httptest.NewUnstartedServer(serve), other: httptest.NewTLSServer(serve), trusted: x509.NewCertPool()}
	y.host.Config.ErrorLog = quiet()
	y.host.StartTLS()
	t.Cleanup(y.host.Close)
	t.Cleanup(y.other.Close)
	y.setKey(value)
	y.keys = New(must(NewAuthority(t.TempDir())), func() []*api.HiddenKey { return y.tenant.Load().HiddenKeys })
	y.keys.roots = x509.NewCertPool()
	y.keys.roots.AddCert(y.host.Certificate())
	proxy := egress.New(func() []string { return y.tenant.Load().AllowHosts })
	proxy.Interceptor = y.keys
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	var serving sync.WaitGroup
	serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serving.Go(func() { proxy.Serve(t.Context(), conn) })
		}
	})
	t.Cleanup(func() { listener.Close(); serving.Wait() }) // every connection ends with its command
	y.trusted.AddCert(y.keys.authority.certificate)
	y.trusted.AddCert(y.other.Certificate())
	y.proxy = listener.Addr().String()
	y.client = &http.Client{Transport: &http.Transport{
		Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: y.proxy}), TLSClientConfig: &tls.Config{RootCAs: y.trusted},
	}}
	return y
}

func (y *yard) setKey(value string) {
	host := y.host.Listener.Addr().String()
	tenant := &api.Tenant{AllowHosts: []string{host, y.other.Listener.Addr().String()}}
	if value != "" {
		tenant.HiddenKeys = []*api.HiddenKey{{Name: "KEY", Value: value, Hosts: []string{host}}}
	}
	y.tenant.Store(tenant)
}

func (y *yard) open(address string, header ...string) *http.Response {
	request := must(http.NewRequest(http.MethodGet, address, nil))
	for i := 0; i < len(header); i += 2 {
		request.Header.Add(header[i], header[i+1])
	}
	return must(y.client.Do(request))
}

func (y *yard) get(address string, header ...string) (status int, body string) {
	response := y.open(address, header...)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// connect opens a connection to host through the proxy.
func (y *yard) connect() net.Conn {
	conn := must(net.Dial("tcp", y.proxy))
	y.t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\n\r\n", y.host.Listener.Addr())
	must(io.ReadFull(conn, make([]byte, len("HTTP/1.1 200 Connection established\r\n\r\n"))))
	return tls.Client(conn, &tls.Config{RootCAs: y.trusted, ServerName: "127.0.0.1"})
}

// raw returns every byte that answers a request.
func (y *yard) raw(line, host string, header ...string) string {
	conn := y.connect()
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nX-Key: %s\r\nConnection: close\r\n%s\r\n", line, host, placeholder, strings.Join(header, ""))
	reply, _ := io.ReadAll(conn) // it may be cut off
	return string(reply)
}

func basic(user, password string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
}

func TestAKeyGoesIntoHeadersForItsHostAlone(t *testing.T) {
	seen := make(chan *http.Request, 2)
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		if seen <- r; r.URL.Query().Has("to") {
			http.Redirect(w, r, r.URL.Query().Get("to"), http.StatusFound)
		}
	})
	tenant := y.tenant.Load()
	tenant.HiddenKeys = append(tenant.HiddenKeys, &api.HiddenKey{Name: "OTHER", Value: "key-of-another-port", Hosts: []string{"127.0.0.1:1"}})
	for sent, want := range map[string]string{
		"Bearer " + placeholder: "Bearer " + value, basic("me", placeholder): basic("me", value), basic(placeholder, ""): basic(value, ""),
		basic("me", "own"): basic("me", "own"), "Basic !": "Basic !", secrets.Placeholder("OTHER"): secrets.Placeholder("OTHER"),
	} {
		path := "/a%2Fb//" + placeholder + "?x;y=" + placeholder
		y.get(y.host.URL+path, "Authorization", sent)
		if got := <-seen; got.Header.Get("Authorization") != want || got.RequestURI != path {
			t.Errorf("%q reached the host as %q, at %s", sent, got.Header.Get("Authorization"), got.RequestURI)
		}
	}
	response := y.open(y.host.URL+"/?to="+y.other.URL, "X-Key", placeholder)
	defer response.Body.Close()
	if first, second := (<-seen).Header.Get("X-Key"), (<-seen).Header.Get("X-Key"); first != value || second != placeholder {
		t.Errorf("the host got %q, and the one that it redirected to got %q", first, second)
	}
	if !response.TLS.PeerCertificates[0].Equal(y.other.Certificate()) {
		t.Error("another host's connection was not a plain tunnel")
	}
}

func TestARequestForAnotherHostIsRefused(t *testing.T) {
	var reached atomic.Int32
	y := newYard(t, func(http.ResponseWriter, *http.Request) { reached.Add(1) })
	host, other := y.host.Listener.Addr().String(), y.other.Listener.Addr().String()
	for _, c := range [][4]string{
		{"GET /", "other.test", "", "421"}, {"GET /", other, "", "421"}, {"GET /", "", "", "421"},
		{"GET https://" + other + "/", host, "", "421"}, {"GET x:https://other.test/", host, "", "421"},
		{"GET /", host, "Host: other.test\r\n", "400"}, {"CONNECT " + other, host, "", "421"}, {"CONNECT " + host, host, "", "405"},
		{"GET /", host, "Upgrade: websocket\r\n", "426"},
	} {
		if reply := y.raw(c[0], c[1], c[2]); !strings.HasPrefix(reply, "HTTP/1.1 "+c[3]) || reached.Load() > 0 {
			t.Fatalf("%q got %q, and %d requests went out", c, reply, reached.Load())
		}
	}
	if reply := y.raw("GET /", host); !strings.HasPrefix(reply, "HTTP/1.1 200") {
		t.Errorf("a proper request got %q", reply)
	}
}

func TestAHostThatCannotProveItsNameGetsNothing(t *testing.T) {
	y := newYard(t, func(http.ResponseWriter, *http.Request) { t.Error("it got a request") })
	named := strings.Replace(y.host.Listener.Addr().String(), "127.0.0.1", "localhost", 1) // its certificate is for other names
	tenant := y.tenant.Load()
	tenant.AllowHosts, tenant.HiddenKeys[0].Hosts = append(tenant.AllowHosts, named), append(tenant.HiddenKeys[0].Hosts, named)
	if status, body := y.get("https://"+named, "X-Key", placeholder); status != http.StatusBadGateway || !strings.Contains(body, "not localhost") {
		t.Errorf("under a wrong name: %d %s", status, body)
	}
	y = newYard(t, func(http.ResponseWriter, *http.Request) { t.Error("it got a request") })
	y.keys.roots = x509.NewCertPool()
	if status, body := y.get(y.host.URL, "X-Key", placeholder); status != http.StatusBadGateway || !strings.Contains(body, "unknown authority") {
		t.Errorf("under an unknown authority: %d %s", status, body)
	}
}

type flusher interface {
	io.WriteCloser
	Flush() error
}

type plainWriter struct{ io.Writer }

func (plainWriter) Flush() error { return nil }
func (plainWriter) Close() error { return nil }

// stream returns a function that sends a piece of a reply at once, and one that ends it.
func stream(w http.ResponseWriter, encoding string) (send func(string), end func() error) {
	var body flusher = plainWriter{w}
	switch w.Header().Set("Content-Encoding", encoding); encoding {
	case "gzip":
		body = gzip.NewWriter(w)
	case "deflate":
		body = zlib.NewWriter(w)
	}
	return func(text string) {
		_, _ = io.WriteString(body, text)
		_ = body.Flush()
		_ = http.NewResponseController(w).Flush()
	}, body.Close
}

var encodings = []string{"identity", "gzip", "deflate"}

func TestEveryEchoIsMaskedAndTheRestIsKept(t *testing.T) {
	echoes := []string{
		value, strings.ToLower(value), url.QueryEscape(value), strings.ReplaceAll(value, "/", `\/`), strings.ReplaceAll(value, "&", `\u0026`),
		strings.TrimPrefix(basic("me", value), "Basic "),
	}
	replies := make(chan http.HandlerFunc, 1)
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) { (<-replies)(w, r) })
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sent, want string
		for range random.IntN(6) {
			text := []string{" ", strings.Repeat("\x00\xff", random.IntN(20_000)), value[:random.IntN(len(headOf([]byte(value))))]}[random.IntN(3)]
			if sent, want = sent+" "+text, want+" "+text; random.IntN(3) > 0 {
				echo := echoes[random.IntN(len(echoes))]
				if head := len(headOf([]byte(echo))); random.IntN(2) == 0 {
					echo = echo[:head+random.IntN(len(echo)-head)]
				}
				sent, want = sent+" "+echo, want+" ***"
			}
		}
		replies <- func(w http.ResponseWriter, _ *http.Request) {
			encoding := encodings[seed%3]
			if seed%6 == 0 {
				w.Header().Set("Content-Length", fmt.Sprint(len(sent)))
			}
			send, end := stream(w, encoding)
			for rest := sent; rest != ""; {
				size := min(len(rest), 1+random.IntN(1+len(rest)/3))
				send(rest[:size])
				rest = rest[size:]
			}
			_ = end()
		}
		if _, got := y.get(y.host.URL, "Authorization", basic("me", placeholder)); got != want {
			t.Fatalf("seed %d: got %.200q, want %.200q", seed, got, want)
		}
	}
}

func TestNoPartOfAnOddReplyHasTheKey(t *testing.T) {
	const token = "Token-0f-the-Tenant" // one that can be a header's name
	var reply atomic.Value
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		key := r.Header.Get("X-Key")
		_, _ = io.WriteString(conn, strings.NewReplacer("KEY", key, "START", key[:15], "|", "\r\n").Replace(reply.Load().(string)))
	})
	y.setKey(token)
	for text, want := range map[string]string{
		"HTTP/1.1 401 KEY|X-Echo: bad KEY|KEY: 1|Content-Length: 19||KEY":                             "X-Echo: bad ***",
		"HTTP/1.1 103 Early|Link: KEY||HTTP/1.1 204 None||":                                           "Link: ***",
		"HTTP/1.1 200 OK|Transfer-Encoding: chunked|Trailer: X-Late, KEY||1|a|0|X-Late: KEY|KEY: 1||": "X-Late: ***",
		"HTTP/1.1 200 OK|Transfer-Encoding: chunked||1|a|0|X-Unannounced: KEY||":                      "X-Unannounced: ***",
		"HTTP/1.1 200 OK|Content-Length: 99||cut at START":                                            "cut at ",
		"HTTP/1.1 200 OK|Content-Encoding: br|Content-Length: 19||KEY":                                "502",
		"HTTP/1.1 200 OK|Content-Encoding: identity|Content-Encoding: gzip|Content-Length: 19||KEY":   "502",
		"HTTP/1.1 101 Switching|Connection: Upgrade|Upgrade: KEY||KEY":                                "502",
		"START||": "502",
	} {
		reply.Store(text)
		got := y.raw("GET /", y.host.Listener.Addr().String())
		if strings.Contains(strings.ToLower(got), strings.ToLower(token[:10])) || !strings.Contains(got, want) {
			t.Errorf("%q came through as %q", text, got)
		}
	}
}

func TestWhatAHostSendsUnaskedIsNotLogged(t *testing.T) {
	var logged bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(withoutReplies{&logged})
	dropped := make(chan struct{})
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 204 None\r\n\r\n", r.Header.Get("X-Key"))
		_, _ = io.Copy(io.Discard, conn) // the transport closes it after logging
		close(dropped)
	})
	y.get(y.host.URL, "X-Key", placeholder)
	<-dropped
	if log.Print("the end"); !strings.HasSuffix(logged.String(), "the end\n") || strings.Contains(logged.String(), value) {
		t.Errorf("the log has %q", &logged)
	}
}

// Each side waits for the other, so anything that is held back stops the test.
func TestAStreamIsPassedOnAtOnceInBothDirections(t *testing.T) {
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex()
		send, end := stream(w, r.URL.RawQuery)
		_ = http.NewResponseController(w).Flush()
		for lines := bufio.NewScanner(r.Body); lines.Scan(); {
			send("data: " + lines.Text() + "\n")
		}
		_ = end()
	})
	for _, encoding := range encodings {
		body, asking := io.Pipe()
		response := must(y.client.Post(y.host.URL+"?"+encoding, "text/plain", io.MultiReader(strings.NewReader("0\n"), body))) //nolint:bodyclose // it is closed below
		events := bufio.NewReader(response.Body)
		for i := range 3 {
			if got := must(events.ReadString('\n')); got != fmt.Sprintf("data: %d\n", i) {
				t.Errorf("%s: event %d is %q", encoding, i, got)
			}
			fmt.Fprintln(asking, i+1)
		}
		asking.Close()
		must(io.ReadAll(events))
		response.Body.Close()
	}
}

func TestAnOpenConnectionFollowsTheSettings(t *testing.T) {
	seen := make(chan string, 1)
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		seen <- r.Header.Get("X-Key")
		fmt.Fprint(w, "it was ", value)
	})
	conn := y.connect()
	replies := bufio.NewReader(conn)
	for _, step := range [][2]string{{value, value}, {"the-next-key", "the-next-key"}, {"", placeholder}} {
		y.setKey(step[0])
		fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nX-Key: %s\r\n\r\n", placeholder)
		response := must(http.ReadResponse(replies, nil)) //nolint:bodyclose // it is read to its end
		if got, body := <-seen, must(io.ReadAll(response.Body)); got != step[1] || string(body) != "it was ***" {
			t.Errorf("with the key %q, the host got %q and the client %q", step[0], got, body)
		}
	}
	y.tenant.Store(&api.Tenant{})
	if rest, _ := io.ReadAll(replies); len(rest) > 0 { // it returns once the proxy has closed the connection
		t.Errorf("a withdrawn host said %q", rest)
	}
}

func TestAClientThatLeavesEndsItsRequest(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	ended := make(chan struct{})
	y := newYard(t, func(_ http.ResponseWriter, r *http.Request) {
		leave()
		<-r.Context().Done()
		close(ended)
	})
	if _, err := y.client.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, y.host.URL, nil))); err == nil { //nolint:bodyclose // there is none
		t.Error("it got a reply")
	}
	<-ended
}

func TestTrustAddsTheAuthorityToWhatARootTrusts(t *testing.T) {
	authority, root, outside := must(NewAuthority(t.TempDir())), t.TempDir(), t.TempDir()
	names := map[string]string{string(authority.certificate.Raw): "authority"}
	place := func(name, path string) {
		certificate := must(NewAuthority(t.TempDir())).certificate
		names[string(certificate.Raw)] = name
		must(0, os.MkdirAll(filepath.Dir(path), 0o755))
		must(0, os.WriteFile(path, bytes.TrimSpace(append([]byte("private words\n"), asPEM([]*x509.Certificate{certificate})...)), 0o644))
	}
	place("system", root+"/etc/ssl/system.pem")
	place("company", root+"/company.pem")
	place("node", root+"/node.pem")
	place("outside", outside+"/worker.pem")
	must(0, os.Symlink("/etc/ssl/system.pem", root+"/etc/ssl/cert.pem"))
	must(0, os.Symlink(outside+"/worker.pem", root+"/link"))
	must(0, syscall.Mkfifo(root+"/pipe", 0o644))
	folder := must(authority.Trust(root, []string{
		"SSL_CERT_FILE=/company.pem", "PIP_CERT=/company.pem", "NODE_EXTRA_CA_CERTS=/node.pem", "CURL_CA_BUNDLE=/link", "AWS_CA_BUNDLE=/pipe",
		"GIT_SSL_CAINFO=/../../../../.." + outside + "/worker.pem",
	}))
	list := func(certificates []*x509.Certificate) (listed string) {
		for _, certificate := range certificates {
			listed += names[string(certificate.Raw)] + " "
		}
		return listed
	}
	if got := list(must(pkcs12.DecodeTrustStore(must(os.ReadFile(folder+javaFile)), ""))); got != "authority system company " {
		t.Errorf("Java trusts %s", got)
	}
	for file, want := range map[string]string{bundleFile: "authority system company ", extraFile: "authority node "} {
		text := must(os.ReadFile(folder + file))
		if got := authority.joining(text)[1:]; list(got) != want || !bytes.Equal(text, asPEM(got)) {
			t.Errorf("%s has %s:\n%s", file, list(got), text)
		}
	}
	if bare, own := must(authority.Trust(t.TempDir(), nil)), must(authority.Trust("", nil)); bare != own {
		t.Error("a root with no list did not get the worker's")
	}
}

func TestAnEchoIsMaskedWhicheverSignsItsServerEscapes(t *testing.T) {
	const key = "Zq8~kT3/vB7+mW2xR9=="
	echoes := make(chan string, 1)
	y := newYard(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, <-echoes) })
	y.setKey(key)
	credentials := strings.TrimPrefix(basic("me", key), "Basic ")
	for as, echo := range map[string]string{
		"a URL with its slashes": "Zq8~kT3/vB7%2BmW2xR9%3D%3D",
		"a URL in lower case":    "Zq8~kT3%2fvB7%2bmW2xR9%3d%3d",
		"a form with its tilde":  "Zq8%7EkT3%2FvB7%2BmW2xR9%3D%3D",
		"JSON without =":         `Zq8~kT3/vB7+mW2xR9\u003d\u003d`,
		"JSON without +":         `Zq8~kT3/vB7\u002BmW2xR9==`,
		"HTML":                   "Zq8~kT3/vB7&#43;mW2xR9==",
		"HTML in hexadecimal":    "Zq8~kT3&#x2F;vB7+mW2xR9&#x3D;&#x3D;",
		"hexadecimal":            fmt.Sprintf("%x", key),
		"base64 for a URL":       base64.RawURLEncoding.EncodeToString([]byte("me" + key)),
		"Basic in lower case":    strings.ToLower(credentials),
		"Basic in base64":        base64.StdEncoding.EncodeToString([]byte("Basic " + credentials)),
	} {
		echoes <- echo
		if _, got := y.get(y.host.URL, "Authorization", basic("me", placeholder)); !strings.Contains(got, "***") || len(got) > len(echo)-len(key)+len("***") {
			t.Errorf("as %s, it came through as %s", as, got)
		}
	}
}

func TestAnAgentCannotAskForAnEchoInPiecesOrRecoded(t *testing.T) {
	y := newYard(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/asked" {
			fmt.Fprint(w, r.Header.Get(r.URL.RawQuery))
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(r.Header.Get("X-Key")))
	})
	for _, ranges := range []string{"bytes=0-9", "bytes=10-", "bytes=-10", "bytes=0-9,10-"} {
		if status, got := y.get(y.host.URL, "X-Key", placeholder, "Range", ranges); status != http.StatusOK || got != "***" {
			t.Errorf("%s: %d %q", ranges, status, got)
		}
	}
	for _, c := range [][3]string{
		{"Accept-Charset", "utf-16", ""}, {"Grpc-Accept-Encoding", "gzip", ""}, {"Connect-Accept-Encoding", "gzip", ""},
		{"Range", "BYTES=0-9", ""}, {"Range", "items=0-9", "items=0-9"},
	} {
		if _, got := y.get(y.host.URL+"/asked?"+c[0], c[0], c[1]); got != c[2] {
			t.Errorf("%s reached the host as %q", c[0], got)
		}
	}
}
