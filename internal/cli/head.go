package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/sleep"
)

// target is what a typed effect acts on: a run's branch, or the head.
type target interface {
	AppendLines(path string, data []byte) error
	CounterAdd(key string, amount int64) error
	CounterGet(key string) (string, error)
	ContextGet(key string) ([]byte, bool, error)
	ContextPut(key string, value []byte) error
	ContextDelete(key string) error
	ContextList(prefix string) ([]agent.Pair, error)
	Send(mailbox string, message []byte) error
	ReceiveWait(mailbox string, patience time.Duration) ([]byte, bool, error)
	Messages(mailbox string) ([][]byte, error)
}

// head makes each change a run of its own.
type head struct {
	Call
	taker string // the run that has received a message
}

func (h *head) tenant() string {
	tenant, _ := h.Flags().GetString("tenant") // every effect has it
	return tenant
}

// spec takes an effect whose key is still plain bytes.
func (h *head) spec(effect *api.Effect) *api.RunSpec {
	effect.Key = api.QuotePath(effect.Key)
	return &api.RunSpec{Tenant: h.tenant(), Effects: []*api.Effect{effect}}
}

// commit says nothing when it succeeds, unless JSON was asked for.
func (h *head) commit(effect *api.Effect) error {
	result, err := h.Cluster.Run(h.Context(), h.spec(effect))
	if err != nil || result.Receipt.Outcome == api.Committed && !WantsJSON(h.Command) {
		return err
	}
	return conclude(h.Call, result.Receipt)
}

func (h *head) AppendLines(path string, data []byte) error {
	return h.commit(&api.Effect{Kind: api.Effect_KIND_APPEND, Key: path, Value: data, NewLine: true})
}

func (h *head) CounterAdd(key string, amount int64) error {
	return h.commit(&api.Effect{Kind: api.Effect_KIND_COUNTER_ADD, Key: key, Amount: amount})
}

func (h *head) ContextPut(key string, value []byte) error {
	return h.commit(&api.Effect{Kind: api.Effect_KIND_CONTEXT_PUT, Key: key, Value: value})
}

func (h *head) ContextDelete(key string) error {
	return h.commit(&api.Effect{Kind: api.Effect_KIND_CONTEXT_DELETE, Key: key})
}

func (h *head) Send(mailbox string, message []byte) error {
	return h.commit(&api.Effect{Kind: api.Effect_KIND_MESSAGE_SEND, Key: mailbox, Value: message})
}

// ReceiveWait starts a run only when there is a message for it, or the time is up.
func (h *head) ReceiveWait(mailbox string, patience time.Duration) ([]byte, bool, error) {
	for pause := range sleep.Polls(patience) {
		if waiting, err := h.Cluster.HasMessage(h.Context(), h.fullName(mailbox)); err != nil {
			return nil, false, err
		} else if waiting {
			if message, found, err := h.receive(mailbox); found || err != nil {
				return message, found, err
			}
		}
		if !sleep.For(h.Context(), pause) {
			return nil, false, h.Context().Err()
		}
	}
	return h.receive(mailbox)
}

func (h *head) receive(mailbox string) (message []byte, found bool, err error) {
	result, err := h.Cluster.RunAttached(h.Context(), h.spec(&api.Effect{Kind: api.Effect_KIND_MESSAGE_RECEIVE, Key: mailbox}),
		func(frame *api.OutputFrame) {
			if !frame.Stderr {
				message = append(message, frame.Data...)
			}
		})
	switch {
	case err != nil:
		return nil, false, err
	case result.Receipt.Outcome == api.Committed && result.OutputLost:
		return nil, false, exitError{exitUnknown, fmt.Errorf("run %s took a message at version %d, and the cluster no longer keeps it", result.Id, result.Receipt.Version)}
	case result.Receipt.Outcome == api.Committed:
		h.taker = result.Id
		return message, true, nil
	case result.Receipt.Reason == api.ReasonExit:
		return nil, false, nil
	}
	return nil, false, conclude(h.Call, result.Receipt)
}

func (h *head) CounterGet(key string) (string, error) {
	return h.Cluster.Counter(h.Context(), key, h.version("at"))
}

func (h *head) ContextGet(key string) ([]byte, bool, error) {
	value, err := h.Cluster.Context(h.Context(), key, h.version("at"))
	if errors.Is(err, client.ErrNotFound) {
		return nil, false, nil
	}
	return value, err == nil, err
}

func (h *head) ContextList(prefix string) ([]agent.Pair, error) {
	entries, err := h.Cluster.ListContext(h.Context(), prefix, h.version("at"))
	pairs := make([]agent.Pair, len(entries))
	for i, entry := range entries {
		key, _ := api.UnquotePath(entry.Key) // the gateway quoted it
		pairs[i] = agent.Pair{Key: key, Value: entry.Value}
	}
	return pairs, err
}

func (h *head) Messages(mailbox string) ([][]byte, error) {
	return h.Cluster.Messages(h.Context(), h.fullName(mailbox), h.version("at"))
}

// fullName is for calls that name no tenant. A tenant reads only its own mailboxes, so any short name is one of those.
func (h *head) fullName(mailbox string) string {
	switch first, _, _ := strings.Cut(mailbox, "/"); {
	case h.tenant() == "" || strings.HasPrefix(mailbox, api.FullMailbox):
		return mailbox
	case first == h.tenant():
		return api.FullMailbox + mailbox
	}
	return api.FullMailbox + h.tenant() + "/" + mailbox
}
