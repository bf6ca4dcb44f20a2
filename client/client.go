// Package client talks to a Branchyard cluster.
//
// A Client knows several gateways and moves on when one fails or falls silent. It gives every run an id
// before the first try, so asking again never starts a second run. Paths and keys in arguments are plain strings
// of any bytes; those inside messages of package api are in the text form of api.QuotePath.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
)

// Options says where a cluster is and how to treat its failures.
type Options struct {
	// Addresses are gateways, as host:port or as URLs. Without a scheme, all but loopback use TLS.
	Addresses []string
	Token     string
	// TLS verifies the gateways. Nil means trusting only the cluster that the token names.
	TLS *tls.Config
	// Patience is how long to keep trying while the cluster refuses or does not answer. Zero means 30 seconds.
	Patience time.Duration
	// NoRetryOnRefusal returns a RefusedError at once, instead of waiting as the refusal asks.
	NoRetryOnRefusal bool
	// QueueIfBusy has a run that the workers have no room for stored in the durable queue, instead of being refused.
	// Nil means yes, unless NoRetryOnRefusal is set.
	QueueIfBusy *bool
	// UnknownOutcomesDir, if set, is where the client notes each request until its outcome is known. Other clients with
	// the same folder, as in a later process, then take no refusal of that id as final.
	UnknownOutcomesDir string
}

// A Client is safe for concurrent use.
type Client struct {
	options    Options
	transports []*http.Transport
	gateways   []*gateway
	current    atomic.Int64 // the index of the gateway that calls go to
	answered   atomic.Bool
	recent     atomic.Bool // see refuseOldCluster
	unsettled  unsettled
	refusals   refusalBudget
}

// New returns a client. It connects when first used.
func New(options Options) (*Client, error) {
	if len(options.Addresses) == 0 {
		return nil, errors.New("no gateway address was given")
	}
	options.Patience = cmp.Or(options.Patience, 30*time.Second)
	options.QueueIfBusy = cmp.Or(options.QueueIfBusy, new(!options.NoRetryOnRefusal))
	if options.TLS == nil {
		var err error
		if options.TLS, err = pinnedTLS(options.Token); err != nil {
			return nil, err
		}
	}
	c := &Client{options: options}
	c.unsettled.folder, c.unsettled.cluster = options.UnknownOutcomesDir, pki.ClusterOf(options.Token)
	for _, address := range options.Addresses {
		c.gateways = append(c.gateways, c.newGateway(address))
	}
	c.current.Store(mathrand.Int64N(int64(len(c.gateways))))
	return c, nil
}

// Close drops the client's idle connections.
func (c *Client) Close() {
	for _, transport := range c.transports {
		transport.CloseIdleConnections()
	}
}

// Ping checks that a gateway answers and accepts the token.
func (c *Client) Ping(ctx context.Context) (*api.Caller, error) {
	return unary(ctx, c, service.Ping, &api.Empty{})
}

// NewID returns a run id that nobody else will choose.
func NewID() string { return strings.ToLower(rand.Text()[:20]) }

// pinnedTLS marks its verdicts, so that a request to the wrong cluster is known not to have been sent.
func pinnedTLS(token string) (*tls.Config, error) {
	config, err := pki.ClientTLS(token)
	if err != nil {
		return nil, &answerError{ErrDenied, err.Error()}
	}
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return &tls.CertificateVerificationError{Err: err}
		}
		return nil
	}
	return config, nil
}

func baseURL(address string) string {
	if strings.Contains(address, "://") {
		return address
	}
	if identity.Plaintext(address) {
		return "http://" + address
	}
	return "https://" + address
}

// bearer signs each request, and follows no redirect.
type bearer struct {
	transport     *http.Transport
	authorization string
	queuesIfBusy  bool
}

func (b bearer) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", b.authorization)
	request.Header.Set(api.ReleaseHeader, strconv.Itoa(upgrade.This))
	if history := historyIn(request.Context()); history != "" {
		request.Header.Set(api.HistoryHeader, history)
	}
	if b.queuesIfBusy {
		request.Header.Set(api.IfBusyHeader, api.IfBusyQueue)
	}
	return b.transport.RoundTrip(request)
}
