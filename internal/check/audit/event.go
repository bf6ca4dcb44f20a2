package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cli/chaos/inject"
)

// The kinds of event.
const (
	kindRun      = "run"      // a request for a run, and its answer
	kindLookup   = "lookup"   // a receipt that was asked for by id, or that a kill returned
	kindSnapshot = "snapshot" // one area of the workspace at one version
	kindWatch    = "watch"    // a commit, as the watcher saw it at the time
	kindLog      = "log"      // a commit, as the history has it at the end
	kindEnd      = "end"      // the head, once every run has ended; Sent is when the load stopped
	kindProfile  = "profile"  // ID names the load's profile, unless it is the basic one
	kindSetting  = "setting"  // an operator's setting, as it was made and as it was read back
	kindFault    = "fault"    // written by a fault driver
)

// An event is one line of a record: a call, when it was sent and answered, and the answer.
type event struct {
	Kind  string    `json:"kind"`
	Sent  time.Time `json:"sent"`
	Got   time.Time `json:"got"`
	Error string    `json:"error,omitempty"`

	ID         string        `json:"id,omitempty"`
	Job        *job          `json:"job,omitempty"`
	Receipt    *api.Receipt  `json:"receipt,omitempty"`
	Output     string        `json:"output,omitempty"`
	Usage      string        `json:"usage,omitempty"` // what an agent printed of its CPU time, or of its sandbox
	Refused    bool          `json:"refused,omitempty"`
	Quota      string        `json:"quota,omitempty"`
	RetryAfter time.Duration `json:"retry_after,omitempty"`

	Version uint64            `json:"version,omitempty"`
	Past    bool              `json:"past,omitempty"` // the reader chose the version
	Area    string            `json:"area,omitempty"`
	Values  map[string]string `json:"values,omitempty"`
	Hash    []byte            `json:"hash,omitempty"`

	Fault  string   `json:"fault,omitempty"`
	Nodes  []string `json:"nodes,omitempty"`
	Outage bool     `json:"outage,omitempty"` // too many nodes are out for commits to be promised
	Gentle bool     `json:"gentle,omitempty"` // it excuses no lost run
	inject.Allowed
}

// abridge keeps a short value as it is, and stands for a long one by its length and hash.
func abridge(value string) string {
	if len(value) <= 40 {
		return value
	}
	hash := sha256.Sum256([]byte(value))
	return fmt.Sprintf("%d bytes %x", len(value), hash[:12])
}

// A recorder writes events as JSON Lines, from any goroutine.
type recorder struct {
	mutex   sync.Mutex
	encoder *json.Encoder
	err     error
}

func newRecorder(w io.Writer) *recorder { return &recorder{encoder: json.NewEncoder(w)} }

// add records a call that has just returned err.
func (r *recorder) add(e *event, err error) {
	e.Got = time.Now()
	if err != nil {
		e.Error = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = r.encoder.Encode(e)
	}
}

func readEvents(paths []string) ([]*event, error) {
	var events []*event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		for decoder := json.NewDecoder(file); ; {
			e := new(event)
			if err := decoder.Decode(e); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			events = append(events, e)
		}
	}
	return events, nil
}
