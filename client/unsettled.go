package client

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// Unknown outcomes
//
// A request that got no answer may still wait in a socket, at a gateway or at a worker, and be accepted at any later
// time. The cluster cannot see it there, so its refusal of another request proves nothing about that one. Only the
// sender knows of it. So a client remembers each unknown outcome until the same thing has been accepted.

// unsettled is the set of things whose outcome is unknown.
type unsettled struct {
	keys sync.Map
	// With a folder, each request is also an empty file there, from before it is sent until it is known to have ended.
	// So a process that dies leaves one behind.
	folder, cluster string
}

// prefix is how the names of a key's files start.
func (u *unsettled) prefix(key string) string {
	name := sha256.Sum256([]byte(u.cluster + "." + key))
	return hex.EncodeToString(name[:16])
}

// note makes a request's file, and returns its path.
func (u *unsettled) note(key string) (string, error) {
	if u.folder == "" {
		return "", nil
	}
	if err := os.MkdirAll(u.folder, 0o700); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(u.folder, u.prefix(key)+".")
	if err != nil {
		return "", err
	}
	return file.Name(), file.Close()
}

func (u *unsettled) files(key string) (names []string) {
	if u.folder != "" {
		names, _ = fs.Glob(os.DirFS(u.folder), u.prefix(key)+"*") // the pattern is valid
	}
	return names
}

func (u *unsettled) has(key string) bool {
	_, found := u.keys.Load(key)
	return found || len(u.files(key)) > 0
}

func (u *unsettled) remove(key string) {
	u.keys.Delete(key)
	for _, name := range u.files(key) {
		_ = os.Remove(filepath.Join(u.folder, name)) // one that stays makes no answer untrue
	}
}

// starting returns the retrier of a call that starts runs, which must end with outcomeOf for the same key.
func (c *Client) starting(key string) *retrier {
	note, _ := c.unsettled.note(key) // outcomeOf tries again if it matters
	return &retrier{client: c, note: note}
}

// outcome is the error to report for a call about a run.
func (r *retrier) outcome(id string, err error) error {
	return r.outcomeOf(id, UnknownOutcomeError{ID: id}, err)
}

// outcomeOf is the error to report for a call that starts runs. Calls that start the same ones have the same key.
func (r *retrier) outcomeOf(key string, subject UnknownOutcomeError, err error) error {
	unsettled := &r.client.unsettled
	if r.note != "" && !r.uncertain {
		_ = os.Remove(r.note) // one that stays makes no answer untrue
	}
	switch {
	case err == nil:
		unsettled.remove(key)
		return nil
	case r.uncertain:
		if unsettled.keys.Store(key, nil); r.note != "" {
			break
		}
		if _, failure := unsettled.note(key); failure != nil {
			err = fmt.Errorf("%w. This could not be saved, so take no later refusal as final: %s", err, failure.Error())
		}
	case (isRefusal(err) || errors.Is(err, ErrUnavailable)) && unsettled.has(key):
		subject.Earlier = true
	default:
		return err
	}
	subject.Cause = err
	return new(subject)
}

// failure is the error to report for any other call.
func (r *retrier) failure(err error) error {
	if r.uncertain && isRefusal(err) {
		return &answerError{ErrUnavailable, "one try got no answer and may yet take effect, and the last was " + err.Error()}
	}
	return err
}
