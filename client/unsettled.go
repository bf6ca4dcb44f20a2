package client

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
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
	// With a folder, each key is also an empty file there.
	folder, cluster string
}

func (u *unsettled) file(key string) string {
	name := sha256.Sum256([]byte(u.cluster + "." + key))
	return filepath.Join(u.folder, hex.EncodeToString(name[:16]))
}

func (u *unsettled) add(key string) error {
	if u.keys.Store(key, nil); u.folder == "" {
		return nil
	}
	if err := os.MkdirAll(u.folder, 0o700); err != nil {
		return err
	}
	return os.WriteFile(u.file(key), nil, 0o600)
}

func (u *unsettled) has(key string) bool {
	if _, found := u.keys.Load(key); found || u.folder == "" {
		return found
	}
	_, err := os.Stat(u.file(key))
	return err == nil
}

func (u *unsettled) remove(key string) {
	if u.keys.Delete(key); u.folder != "" {
		_ = os.Remove(u.file(key)) // there is seldom one, and one that stays makes no answer untrue
	}
}

// outcome is the error to report for a call about a run.
func (r *retrier) outcome(id string, err error) error {
	return r.outcomeOf(id, UnknownOutcomeError{ID: id}, err)
}

// outcomeOf is the error to report for a call that starts runs. Calls that start the same ones have the same key.
func (r *retrier) outcomeOf(key string, subject UnknownOutcomeError, err error) error {
	unsettled := &r.client.unsettled
	switch {
	case err == nil:
		unsettled.remove(key)
		return nil
	case r.uncertain:
		if failure := unsettled.add(key); failure != nil {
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
