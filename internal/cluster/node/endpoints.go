package node

import (
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Health is what /healthz answers, with status 200 if the node serves and is not stalled, and otherwise 503.
type Health struct {
	Name  string `json:"name"`
	Ready bool   `json:"ready"`
	Note  string `json:"note,omitempty"`
	// Stall says why the node makes no progress, or why it gets no new work.
	Stall string `json:"stall,omitempty"`
	PID   int    `json:"pid"`
	// Stopping is set once the node has been told to stop, while it finishes its work.
	Stopping bool `json:"stopping,omitempty"`
}

// SetHealth records whether the node serves, and if not, why. It fills in the name and the process.
func (n *Node) SetHealth(health Health) {
	health.Name, health.PID = n.Name, os.Getpid()
	n.health.Store(&health)
}

func (n *Node) stalledGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "branchyard_node_stalled", Help: "1 while status calls this node stalled."}
	return prometheus.NewGaugeFunc(options, func() float64 {
		if n.health.Load().Stall == "" {
			return 0
		}
		return 1
	})
}

func (n *Node) mountEndpoints() {
	n.HTTP.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		health := *n.health.Load()
		health.Stopping = n.Stopping.Load()
		if health.Ready && n.unsigned.Load() && !n.hasSigner() {
			health.Ready, health.Note = false, "no sequencer signs its handshakes with clients: its log says why"
		}
		w.Header().Set("Content-Type", "application/json")
		if !health.Ready || health.Stall != "" {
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
		if err := n.checkTrustIsRecent(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if !n.IsAdmin(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")) {
			http.Error(w, "this needs the operator's token", http.StatusUnauthorized)
			return
		}
		serve(w, r)
	}
}
