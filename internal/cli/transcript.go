package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/branchyard/branchyard/agent"
)

// Codex runs a hook whenever a command ends, even while the model is writing its last answer. So printing proves
// nothing, and what a hook prints ends with a tag. Later hooks find that in the transcript, and see what followed it.

// tagOf stands for the first count items of a delivery.
func tagOf(delivery agent.Delivery, count int) string {
	last := delivery.Stale[count-1]
	return fmt.Sprintf("(refresh %.6x)", sha256.Sum256(fmt.Appendln(nil, serialAfter(delivery, count), last.Version, last.Path)))
}

// serialAfter returns the serial that acknowledges the first count items of a delivery.
func serialAfter(delivery agent.Delivery, count int) uint64 {
	return delivery.Serial - uint64(len(delivery.Stale)-count)
}

// progressIn returns how many of a delivery's items a transcript of Codex's has, and how many the model has answered.
func progressIn(transcript []byte, delivery agent.Delivery) (recorded, heard int) {
	counts, tag := map[string]int{}, regexp.MustCompile(`\(refresh [0-9a-f]{12}\)`)
	for i := range delivery.Stale {
		counts[tagOf(delivery, i+1)] = i + 1
	}
	sent, actedOn := 0, 0
	for line := range bytes.Lines(transcript) {
		var entry struct {
			Type    string
			Payload struct{ Type, Role string }
		}
		if json.Unmarshal(line, &entry) != nil {
			continue
		}
		switch item := entry.Payload; {
		case entry.Type == "compacted": // the last answer may be only the summary, and the conversation goes on without the news
			recorded, sent, heard = actedOn, actedOn, actedOn
		case entry.Type != "response_item":
		case item.Role == "developer":
			for _, found := range tag.FindAll(line, -1) {
				recorded = max(recorded, counts[string(found)])
			}
		case item.Role == "user", strings.HasSuffix(item.Type, "_call_output"): // these come between two requests
			sent = recorded
		case item.Role == "assistant":
			heard = sent
		case strings.HasSuffix(item.Type, "_call"):
			heard, actedOn = sent, sent
		}
	}
	return recorded, heard
}
