package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
)

// A script is what the gateways of one story share: their answers, and a record of what they were asked.
type script struct {
	mutex    sync.Mutex
	answers  []string
	requests []string
	ids      map[string]string
	// position rises with each call, as if each had changed something.
	position uint64
}

// next records a request, and returns its answer.
func (s *script) next(words ...any) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fields := strings.Fields(fmt.Sprintln(words...))
	for i, field := range fields {
		if len(field) >= 20 { // a random id
			if s.ids[field] == "" {
				s.ids[field] = fmt.Sprint("id", len(s.ids)+1)
			}
			fields[i] = s.ids[field]
		}
	}
	s.requests, s.position = append(s.requests, strings.Join(fields, " ")), s.position+1
	answer := s.answers[0]
	if len(s.answers) > 1 {
		s.answers = s.answers[1:]
	}
	return answer
}

func (s *script) head() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.position + 1
}

func (s *script) seen() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return strings.Join(slices.Compact(slices.Clone(s.requests)), "; ")
}

// fail does what an answer asks for, and returns nil if that is to succeed.
func (g *gateway) fail(ctx context.Context, answer string) error {
	switch answer {
	case "drop", "cut":
		panic(http.ErrAbortHandler)
	case "half":
		ctx.Value(hangUpKey{}).(func())()
		panic(http.ErrAbortHandler)
	case "freeze", "stall":
		g.frozen.Store(true)
		<-ctx.Done()
		return ctx.Err()
	case "fail", "break":
		return connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	case "refuse":
		return refusal(connect.CodeResourceExhausted)
	case "doubt":
		return refusal(connect.CodeUnavailable)
	case "missing":
		return connect.NewError(connect.CodeNotFound, errors.New("no such thing"))
	case "history":
		err := connect.NewError(connect.CodeFailedPrecondition, errors.New("it was restored"))
		err.Meta().Set(api.HistoryHeader, "changed")
		return err
	}
	return nil
}

func refusal(code connect.Code) error {
	detail, err := connect.NewErrorDetail(&api.Refusal{Quota: api.QuotaShare, RetryAfterMs: 100})
	if err != nil {
		return err
	}
	refused := connect.NewError(code, errors.New("over its share"))
	refused.Meta().Set("Retry-After", "1")
	refused.AddDetail(detail)
	return refused
}

// stream sends some messages. The answers "break", "cut" and "stall" fail after the first two.
func stream[Message any](ctx context.Context, g *gateway, answer string, to *connect.ServerStream[Message], messages ...*Message) error {
	if answer != "ok" && answer != "break" && answer != "cut" && answer != "stall" {
		return g.fail(ctx, answer)
	} else if answer != "ok" {
		messages = messages[:min(len(messages), 2)]
	}
	for _, message := range messages {
		if err := to.Send(message); err != nil {
			return err
		}
	}
	return g.fail(ctx, answer)
}
