package dashboard

import (
	"errors"
	"net/http"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/patch"
)

// bytesShown bounds a page's diff, and each attempt's output.
const bytesShown = 256 << 10

type runPage struct {
	ID       string
	Receipt  *api.Receipt
	Live     *api.LiveRun
	Attempts []attempt
	Diff     []diffLine
	// DiffNote says why the diff is not all there.
	DiffNote string
}

type attempt struct {
	Number    uint32
	Conflicts []*api.Conflict
	Output    string
	Cut       bool
}

type diffLine struct{ Class, Text string }

func runOf(r *http.Request, v *viewer, _ *api.Caller) (any, error) {
	id := r.FormValue("id")
	state, err := v.cluster.GetRun(r.Context(), id, false)
	if err != nil {
		return nil, err
	}
	page := &runPage{ID: id, Receipt: state.Receipt, Live: state.Live}
	output := map[uint32][]byte{}
	if _, err := v.cluster.Logs(r.Context(), id, false, func(frame *api.OutputFrame) {
		output[frame.Attempt] = append(output[frame.Attempt], frame.Data...)
	}); err != nil {
		return nil, err
	}
	for number := uint32(1); number <= max(state.Receipt.GetAttempts(), state.Live.GetAttempt()); number++ {
		start := max(0, len(output[number])-bytesShown)
		a := attempt{Number: number, Output: strings.ToValidUTF8(string(output[number][start:]), "\ufffd"), Cut: start > 0}
		for _, conflict := range append(state.Receipt.GetConflicts(), state.Live.GetConflicts()...) {
			if conflict.Attempt == number {
				a.Conflicts = append(a.Conflicts, conflict)
			}
		}
		page.Attempts = append(page.Attempts, a)
	}
	if state.Receipt.GetOutcome() == api.Committed || state.Receipt.GetChangesKept() {
		page.addDiff(r, v)
	}
	return page, nil
}

func (p *runPage) addDiff(r *http.Request, v *viewer) {
	var text strings.Builder
	if err := v.cluster.Diff(r.Context(), &api.DiffRequest{Id: p.ID}, func(diff *api.FileDiff) error {
		if patch.Write(&text, diff); text.Len() > bytesShown {
			return errors.New("the rest is left out; `branchyard diff` shows all of it")
		}
		return nil
	}); err != nil {
		p.DiffNote = err.Error()
	}
	classes := map[byte]string{'+': "added", '-': "removed", '@': "hunk", 'd': "file"}
	for line := range strings.Lines(strings.ToValidUTF8(text.String()[:min(text.Len(), bytesShown)], "\ufffd")) {
		p.Diff = append(p.Diff, diffLine{classes[line[0]], line})
	}
}
