package dashboard

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const (
	// sampledRaces is how many of a path's conflicts are tried under each rule.
	sampledRaces = 6
	adviceLife   = 30 * time.Second
)

// An advice says what would help a contended path.
type advice struct {
	// Flags are those of `run` that end a file's conflicts. They are safe whatever the runs do.
	Flags string
	Text  string
	// Policy declares that the edits commute. Races can disprove that, but only the operator can know it.
	Policy string
}

// An adviser fetches the edits that conflicted, and remembers for a while what it made of them.
type adviser struct {
	cluster *client.Client

	mutex sync.Mutex
	known map[string]knownAdvice // by path
}

type knownAdvice struct {
	advice
	at     time.Time
	policy uint64
	races  int
	// conflicts and ended count those of the row, and those of them whose losers had ended.
	conflicts, ended int
}

func (a *adviser) advise(ctx context.Context, rows []contention) {
	if len(rows) == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current, policyErr := a.cluster.Policy(ctx)
	known := map[string]knownAdvice{}
	for i, row := range rows {
		k, err := a.known[row.Path], policyErr
		sample, ended := row.sample(), len(slices.DeleteFunc(slices.Clone(row.losers), func(r *api.Receipt) bool { return r == nil }))
		raceIsOver := ended == len(row.losers) && (k.ended != ended || k.conflicts != ended) // so every viewer has the same sample
		if err == nil && (k.policy != current.Version || k.races < len(sample) || raceIsOver || time.Since(k.at) > adviceLife) {
			k = knownAdvice{at: time.Now(), policy: current.Version, races: len(sample), conflicts: len(row.losers), ended: ended}
			k.advice, err = a.workOut(ctx, row, sample, current)
		}
		if err != nil {
			rows[i].Advice = advice{Text: problem(err)}
			continue
		}
		rows[i].Advice, known[row.Path] = k.advice, k
	}
	a.known = known
}

// sample picks conflicts, by their index, with one for each loser whose own changes can still be seen.
// Those that say what the lost attempt did come first.
func (c contention) sample() (indexes []int) {
	taken := map[*api.Receipt]bool{}
	for _, told := range []bool{true, false} {
		for i, loser := range c.losers {
			seen := c.Conflicts[i].Version > 0 && (loser.GetVersion() > 0 || loser.GetChangesKept())
			if len(indexes) < sampledRaces && seen && !taken[loser] && told == (c.Conflicts[i].Use != "") {
				indexes, taken[loser] = append(indexes, i), true
			}
		}
	}
	return indexes
}

func (a *adviser) workOut(ctx context.Context, row contention, sample []int, current *api.Policy) (advice, error) {
	rules, err := policy.Parse(current.Text)
	if err != nil {
		return advice{}, err
	}
	path, err := api.UnquotePath(row.Path)
	if err != nil {
		path = row.Path
	}
	if len(sample) == 0 { // the winner's edit is all that there is
		sample = []int{0}
	}
	var races []race
	settled := true
	for _, i := range sample {
		conflict, loser := row.Conflicts[i], row.losers[i]
		if conflict.Version == 0 || strings.HasSuffix(path, "/") {
			continue
		}
		r := race{use: conflict.Use, digest: conflict.ChangeDigest}
		r.rerunKnown = loser.GetVersion() > 0 || loser.GetChangesKept()
		r.winner, err = a.edit(ctx, &api.DiffRequest{Version: conflict.Version, Path: row.Path})
		if err == nil && r.winner != nil && r.rerunKnown {
			r.rerun, err = a.edit(ctx, &api.DiffRequest{Id: loser.Id, Path: row.Path})
		}
		if err != nil {
			return advice{}, err
		}
		if r.winner != nil {
			races = append(races, r)
		}
	}
	for _, conflict := range row.Conflicts {
		settled = settled && conflict.Version < current.Version
	}
	if len(races) == 0 {
		return adviceWithoutEdits(path), nil
	}
	found := adviceFor(path, races, rules.Lookup(path), settled)
	if slices.ContainsFunc(races, func(r race) bool { return !r.onlyRead() && !r.unknown() }) { // or they do not lose to each other
		found.Flags = summary.ShellWords([]string{"--reserve=" + globEscaper.Replace(path)})
	}
	return found, nil
}

var globEscaper = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "{", `\{`, "}", `\}`)

// edit returns what a run or a version did to one file, or nil if the viewer can see no such change.
func (a *adviser) edit(ctx context.Context, request *api.DiffRequest) (found *api.FileDiff, err error) {
	errDone := errors.New("done")
	err = a.cluster.Diff(ctx, request, func(diff *api.FileDiff) error {
		if diff.Path == request.Path { // a file sorts before anything under a directory of its name
			found = diff
		}
		return errDone
	})
	if errors.Is(err, errDone) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return found, err
}

// adviceWithoutEdits is for conflicts on what is not a file's content.
func adviceWithoutEdits(key string) advice {
	switch kind, _, isKey := strings.Cut(key, ":"); {
	case strings.HasSuffix(key, "/"):
		return advice{Text: "No rule applies to a listing. List a narrower directory."}
	case isKey && kind == "search":
		return advice{Text: "No rule applies to a search. Search a narrower directory."}
	case isKey:
		return advice{Text: "No rule applies. Adding, putting and sending never conflict: read it less, or use --repair."}
	}
	return advice{Text: "The edits that conflicted cannot be seen."}
}
