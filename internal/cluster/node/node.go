// Package node gives every role what a process needs: its folder, identity, sockets, log and metrics.
package node

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/branchyard/branchyard/internal/base/disk"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Node is one process of a cluster.
type Node struct {
	Name, Role string
	// Dir holds the node's data. It may be empty, or an old copy.
	Dir string
	// Incarnation is random, and tells this process from earlier ones of the same name.
	Incarnation uint64
	// Generation is that of its certificate.
	Generation uint32
	Settings   identity.Settings
	// Stopping is set once the process has been told to stop.
	Stopping atomic.Bool

	Server  *rpc.Server
	Peers   *rpc.Pool
	HTTP    *http.ServeMux
	Metrics *prometheus.Registry
	Log     *slog.Logger

	trust         *trust
	trustChanged  chan struct{}
	config        atomic.Pointer[pb.Config] // the last that SetConfig was given
	configChanged chan struct{}
	remembered    []string    // the sequencers that a joined worker knew when it last ran
	unsigned      atomic.Bool // no sequencer signed the last handshake
	signedAt      atomic.Pointer[time.Time]

	tls       *tls.Config
	lock      *os.File
	sockets   []net.Listener
	health    atomic.Pointer[Health]
	diskError atomic.Pointer[error]
	closing   context.Context
	close     context.CancelFunc
}

// Open prepares a node with its data in dir. It refuses a folder that another node wrote.
func Open(settings identity.Settings, dir string, log *slog.Logger) (*Node, error) {
	config, err := settings.Credentials.Mutual()
	if err != nil {
		return nil, err
	}
	if err := disk.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	lock, err := identity.Lock(dir)
	if err != nil {
		return nil, err
	}
	trusted := &trust{}
	trusted.load(dir)
	if err := claim(dir, settings, trusted.oldestRelease()); err != nil {
		lock.Close()
		return nil, err
	}
	n := &Node{
		Generation: settings.Credentials.Generation(), trust: trusted, trustChanged: make(chan struct{}, 1), configChanged: make(chan struct{}, 1),
		Name: settings.Name, Role: settings.Role, Dir: dir, Incarnation: NewIncarnation(), Settings: settings,
		Server: rpc.NewServer(config), Peers: rpc.NewPool(trusted.forDialling(config), settings.Routes),
		HTTP: http.NewServeMux(), Metrics: prometheus.NewRegistry(), Log: log.With("node", settings.Name), tls: config, lock: lock,
	}
	n.closing, n.close = context.WithCancel(context.Background())
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.SetHealth(Health{Note: "starting"})
	n.Metrics.MustRegister(n.stalledGauge())
	n.mountEndpoints()
	n.Server.SetDistrust(n.judgeCaller)
	if n.Role == identity.Sequencer {
		signHandshake.Handle(n.Server, n.serveHandshake)
	}
	go n.keepTrust()
	if settings.Joined {
		n.remembered = loadSequencers(dir)
		go n.keepSequencers()
	}
	return n, nil
}

// NewIncarnation returns a random number that is not zero.
func NewIncarnation() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.LittleEndian.Uint64(random[:]) | 1
}

// Listen opens both sockets and serves them until Close. Register handlers first.
func (n *Node) Listen() error {
	httpTLS, err := n.httpTLS()
	if err != nil {
		return err
	}
	peers, err := n.socket(n.Settings.Address)
	if err != nil {
		return err
	}
	clients, err := n.socket(n.Settings.HTTPAddress)
	if err != nil {
		peers.Close()
		return err
	}
	n.sockets = []net.Listener{peers, clients}
	server := &http.Server{
		Handler: n.HTTP, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute,
		ErrorLog:  slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
		Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 10_000, MaxReadFrameSize: 1 << 20, SendPingTimeout: 15 * time.Second,
			MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 4<<20 - 1,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	clients = tunedListener{clients}
	if !identity.Plaintext(n.Settings.HTTPAddress) {
		clients = tls.NewListener(clients, httpTLS)
	}
	context.AfterFunc(n.closing, func() { server.Close() })
	go n.Server.Serve(n.closing, peers)
	go n.watchDisk()
	go func() {
		if err := server.Serve(clients); n.closing.Err() == nil {
			n.Log.Error("the HTTP server stopped", "error", err)
		}
	}()
	return nil
}

func (n *Node) socket(address string) (net.Listener, error) {
	if bound := n.Settings.Bound[address]; bound != nil {
		return bound, nil
	}
	return listen(address)
}

// Bind opens a node's sockets ahead of it, and sets its addresses. For a port of 0 the kernel chooses one.
func Bind(settings *identity.Settings, host string, port, httpPort int) error {
	settings.Bound = map[string]net.Listener{}
	for address, port := range map[*string]int{&settings.Address: port, &settings.HTTPAddress: httpPort} {
		socket, err := listen(net.JoinHostPort(host, strconv.Itoa(port)))
		if err != nil {
			return err
		}
		*address = net.JoinHostPort(host, strconv.Itoa(socket.Addr().(*net.TCPAddr).Port))
		settings.Bound[*address] = socket
	}
	return nil
}

// listen takes every interface unless the address is a loopback one, since a machine's public name
// often does not resolve to an address of its own.
func listen(address string) (net.Listener, error) {
	if _, port, err := net.SplitHostPort(address); err == nil && !identity.Plaintext(address) {
		address = ":" + port
	}
	return net.Listen("tcp", address)
}

// Close ends the node's servers and connections.
func (n *Node) Close() {
	n.close()
	n.Peers.Close()
	// Whoever sees the lock go may start the next process, which needs these ports.
	for _, socket := range n.sockets {
		socket.Close()
	}
	n.lock.Close()
}

// A tunedListener accepts sockets that cost less to use.
type tunedListener struct{ net.Listener }

func (l tunedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return goruntime.Socket(conn), err
}
