package node

import (
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/branchyard/branchyard/internal/cluster/pki"
)

// Health is what /healthz answers, with status 200 if the node serves and 503 if not.
type Health struct {
	Name  string `json:"name"`
	Ready bool   `json:"ready"`
	Note  string `json:"note,omitempty"`
	PID   int    `json:"pid"`
	// Stopping is set once the node has been told to stop, while it finishes its work.
	Stopping bool `json:"stopping,omitempty"`
}

// SetHealth records whether the node serves, and if not, why.
func (n *Node) SetHealth(ready bool, note string) {
	n.health.Store(&Health{Name: n.Name, Ready: ready, Note: note, PID: os.Getpid()})
}

// IsAdmin reports whether token is the operator's.
func (n *Node) IsAdmin(token string) bool {
	return subtle.ConstantTimeCompare(pki.HashToken(token), n.Settings.AdminTokenHash) == 1
}

func (n *Node) mountEndpoints() {
	n.HTTP.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		health := *n.health.Load()
		health.Stopping = n.Stopping.Load()
		w.Header().Set("Content-Type", "application/json")
		if !health.Ready {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(health) // fails only if the client has gone
	})
	n.HTTP.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{}))
	n.HTTP.Handle("GET /debug/pprof/", n.adminOnly(pprof.Index))
	n.HTTP.Handle("GET /debug/pprof/profile", n.adminOnly(pprof.Profile))
	n.HTTP.Handle("GET /debug/pprof/trace", n.adminOnly(pprof.Trace))
}

func (n *Node) adminOnly(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !n.IsAdmin(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")) {
			http.Error(w, "this needs the operator's token", http.StatusUnauthorized)
			return
		}
		serve(w, r)
	}
}
