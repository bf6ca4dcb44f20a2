package rpc

import (
	"strings"
	"testing"
)

func TestRepliesDoNotPileUpForACallerThatDoesNotRead(t *testing.T) {
	c, page := &caller{out: newOutbox(), drops: true}, text(strings.Repeat("x", 8<<20))
	const calls = 24
	for call := range uint64(calls) {
		c.reply(call+1, page, nil)
	}
	if c.out.frames != calls || c.out.unsent() > unsentLimit+len(page) {
		t.Errorf("%d answers wait, with %d bytes", c.out.frames, c.out.unsent())
	}
}
