package dashboard

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/patch"
)

// bytesShown bounds a page's diff, and each attempt's output.
const bytesShown = 256 << 10

type runPage struct {
	ID       string
	Receipt  *api.Receipt
	Live     *api.LiveRun
	Attempts []attempt
	Links    runLinks
	// Effects are the commit's changes to counters, context and mailboxes.
	Effects []*api.Change
	Files   []fileDiff
	// Notes say what is not all there. Retry says that it may be later.
	Notes []string
	Retry bool
}

type attempt struct {
	Number    uint32
	Conflicts []*api.Conflict
	Output    string
	Cut       bool
}

type fileDiff struct {
	Path  string
	Lines []diffLine
}

// Short says that the file is shown unfolded.
func (f fileDiff) Short() bool { return len(f.Lines) <= 4*unfoldedLines }

type diffLine struct{ Class, Text string }

func runOf(r *http.Request, v *viewer, _ *api.Caller) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), 2*patience)
	defer cancel()
	id := strings.TrimSpace(r.FormValue("id"))
	state, err := v.cluster.GetRun(ctx, id, false)
	if errors.Is(err, client.ErrNotFound) {
		runs, _ := v.cluster.RunsPage(ctx, &api.ListRunsRequest{LiveOnly: true, Limit: recentRuns}) // if that fails, the first answer stands
		if i := slices.IndexFunc(runs.GetQueued(), func(run *api.LiveRun) bool { return run.Id == id }); i >= 0 {
			return &runPage{ID: id, Live: runs.Queued[i]}, nil
		}
	}
	if err != nil {
		return nil, err
	}
	page := &runPage{ID: id, Receipt: state.Receipt, Live: state.Live}
	page.note("Output", page.addAttempts(ctx, v.cluster))
	named := []string{state.Receipt.GetAppliedFrom()}
	for _, conflict := range slices.Concat(state.Receipt.GetConflicts(), state.Live.GetConflicts()) {
		named = append(named, conflict.Run)
	}
	page.Links = findRuns(ctx, v.cluster, named)
	if state.Receipt.GetVersion() > 0 {
		page.note("Counters, context and messages", page.addEffects(ctx, v.cluster))
	}
	if state.Receipt.GetOutcome() == api.Committed || state.Receipt.GetChangesKept() {
		page.note("Changes", page.addFiles(ctx, v.cluster))
	}
	return page, nil
}

func (p *runPage) note(part string, err error) {
	if err != nil {
		p.Notes, p.Retry = append(p.Notes, part+": "+err.Error()), p.Retry || errors.Is(err, client.ErrUnavailable)
	}
}

func (p *runPage) addAttempts(ctx context.Context, cluster *client.Client) error {
	if p.Receipt.GetNeverStarted() {
		return nil
	}
	output := map[uint32][]byte{}
	_, err := cluster.Logs(ctx, p.ID, false, func(frame *api.OutputFrame) {
		output[frame.Attempt] = append(output[frame.Attempt], frame.Data...)
	})
	for number := uint32(1); number <= max(p.Receipt.GetAttempts(), p.Live.GetAttempt()); number++ {
		start := max(0, len(output[number])-bytesShown)
		a := attempt{Number: number, Output: string(output[number][start:]), Cut: start > 0}
		for _, conflict := range slices.Concat(p.Receipt.GetConflicts(), p.Live.GetConflicts()) {
			if conflict.Attempt == number {
				a.Conflicts = append(a.Conflicts, conflict)
			}
		}
		p.Attempts = append(p.Attempts, a)
	}
	return err
}

func (p *runPage) addEffects(ctx context.Context, cluster *client.Client) error {
	commits, err := cluster.LogWith(ctx, &api.LogRequest{At: &p.Receipt.Version, After: p.Receipt.Version - 1, Values: true}, 1)
	for _, commit := range commits {
		p.Effects = slices.DeleteFunc(commit.Changes, func(change *api.Change) bool {
			return slices.Contains([]string{"add", "modify", "merge", "delete"}, change.Kind)
		})
		if commit.ChangesOmitted {
			return errors.New("only those among the commit's first 5,000 changes are shown")
		}
	}
	return err
}

func (p *runPage) addFiles(ctx context.Context, cluster *client.Client) error {
	room, classes := bytesShown, map[byte]string{'+': "added", '-': "removed", '@': "hunk"}
	return cluster.Diff(ctx, &api.DiffRequest{Id: p.ID, Values: true}, func(diff *api.FileDiff) error {
		var text strings.Builder
		patch.Write(&text, diff)
		file := fileDiff{Path: cmp.Or(diff.Path, diff.Value.GetKey())}
		for line := range strings.Lines(strings.ToValidUTF8(text.String()[:min(text.Len(), room)], "\ufffd")) {
			file.Lines = append(file.Lines, diffLine{classes[line[0]], marked(line)})
		}
		if p.Files, room = append(p.Files, file), room-text.Len(); room < 0 {
			return errors.New("the rest is left out; `branchyard diff` shows all of it")
		}
		return nil
	})
}
