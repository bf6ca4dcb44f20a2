package chaos

import (
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/api"
)

// heirs is how many queued runs start from each snapshot.
const heirs = 3

// A family is a run that adds 1 to the counter with its id and takes a snapshot, and the runs that start there.
type family struct {
	first string
	heirs []string
}

// startFamily leaves a failure to the judge. The first run goes on from its snapshot if it loses its worker.
func (l *queuedLoad) startFamily() {
	const script = `[ -n "$BRANCHYARD_SNAPSHOT" ] || branchyard counter add "$BRANCHYARD_RUN" 1
branchyard snapshot; sleep 0.3; exit %d`
	f := &family{first: fmt.Sprint("family-", len(l.families))}
	l.families = append(l.families, f)
	command := []string{"sh", "-ec", fmt.Sprintf(script, len(l.families)%4)}
	var result *api.RunResult
	_ = l.surely(func() (err error) {
		result, err = l.client.Run(l.ctx, &api.RunSpec{Id: f.first, Command: command, Resume: true})
		return err
	})
	snapshot := ""
	for _, frame := range result.GetOutput() {
		if !frame.Stderr {
			snapshot = strings.TrimSpace(string(frame.Data))
		}
	}
	for i := 0; i < heirs && snapshot != ""; i++ {
		spec := &api.RunSpec{Id: fmt.Sprint(f.first, "-", i), Command: []string{"sleep", "0.5"}, FromSnapshot: snapshot}
		f.heirs = append(f.heirs, spec.Id)
		_ = l.surely(func() error {
			_, err := l.client.Queue(l.ctx, spec)
			return err
		})
	}
}
