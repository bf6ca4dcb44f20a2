package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/agent"
)

func TestAHooksPagesAreShortAndTellEverything(t *testing.T) {
	var stale []agent.Stale
	for i := range 1000 {
		stale = append(stale, agent.Stale{Path: fmt.Sprintf("src/components/%d.ts", i), Diff: "\n@@\n+caf\xe9\n"})
		if i%100 == 99 {
			stale[i].Dropped, stale[i].OwnDiff = true, fmt.Sprintf("+mine %d\n", i)
		}
	}
	for len(stale) > 0 {
		text, count := hookPage(stale, agent.SummarySize)
		if len(hookPreface+text) > agent.SummarySize+500 {
			t.Fatalf("a page has %d bytes", len(text))
		}
		for _, item := range stale[:count] {
			if !strings.Contains(text, item.Path) || !strings.Contains(text, item.OwnDiff) {
				t.Fatalf("its page lacks %+v", item)
			}
		}
		stale = stale[count:]
	}
}

func TestNewsIsHeardOnlyByARequestThatFollowsIt(t *testing.T) {
	delivery := agent.Delivery{Stale: []agent.Stale{{Path: "a"}, {Path: "b"}}, Serial: 7}
	payloads := map[rune]string{
		'c': `{"type": "function_call"}`, 'o': `{"type": "function_call_output"}`, 'a': `{"role": "assistant"}`,
		'1': `{"role": "developer", "content": "` + tagOf(delivery, 1) + `"}`,
		'2': `{"role": "developer", "content": "` + tagOf(delivery, 2) + `"}`,
	}
	for items, want := range map[string][2]int{
		"coa": {0, 0}, "c2oa": {2, 2}, "c2o": {2, 0}, "co2a": {2, 0}, "co2coa": {2, 2}, "c1oco2a": {2, 1},
		"c2oaXa": {0, 0}, "c1oc2oaXco": {1, 1}, "c2oaXc2oa": {2, 2},
	} {
		var transcript []byte
		for _, item := range items {
			if item == 'X' {
				transcript = append(transcript, `{"type": "compacted", "payload": {"message": "a summary"}}`+"\n"...)
			} else {
				transcript = fmt.Appendf(transcript, `{"type": "response_item", "payload": %s}`+"\n", payloads[item])
			}
		}
		if recorded, heard := progressIn(transcript, delivery); [2]int{recorded, heard} != want {
			t.Errorf("%s has %d recorded and %d heard, want %v", items, recorded, heard, want)
		}
	}
}
