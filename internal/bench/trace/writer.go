package trace

import (
	"bufio"
	"encoding/json"
	"io"
)

// Write writes a whole trace as text that Open reads.
func Write(out io.Writer, source Source) error {
	buffered := bufio.NewWriter(out)
	encoder := json.NewEncoder(buffered)
	header := *source.Header()
	header.Trees, header.Files, header.Merge = orEmpty(header.Trees), orEmpty(header.Files), orEmpty(header.Merge)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	for run, err := range source.Runs() {
		if err != nil {
			return err
		}
		j := jsonRun{ID: run.ID, Tenant: run.Tenant, AtMs: &run.AtMs, Label: run.Label, Steps: make([]jsonStep, len(run.Steps))}
		if run.TimeoutMs != 0 {
			j.TimeoutMs = &run.TimeoutMs
		}
		for i := range run.Steps {
			j.Steps[i] = spell(&run.Steps[i])
		}
		if err := encoder.Encode(j); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// orEmpty makes a missing list print as [] and not as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
