package bench

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/branchyard/branchyard/internal/bench/trace"
)

func TestAPartWithAnotherTokenIsTurnedAwayAndTheRestMeet(t *testing.T) {
	source, err := trace.Generate(&trace.Options{Scenario: "scramble"})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
	meet := func(ctx context.Context, part int, token string) error {
		b := &Bench{Source: source, Progress: io.Discard, Part: part, Parts: 2}
		defer func() { b.Team.Close() }()
		return b.Meet(ctx, listener.Addr().String(), token)
	}
	hosted := make(chan error, 1)
	go func() { hosted <- meet(t.Context(), 0, "right") }()
	if meet(t.Context(), 1, "wrong") == nil {
		t.Error("a part with the wrong token was let in")
	}
	if joined, led := meet(t.Context(), 1, "right"), <-hosted; joined != nil || led != nil {
		t.Errorf("the second part got %v, and the first %v", joined, led)
	}
}
