package bench

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"time"

	"github.com/branchyard/branchyard/internal/checker"
)

const recordingFormat = "bench-history/1"

// Recording is what one or more machines saw of one trace. As a file it is JSON Lines: these
// fields, and then an entry for each record and each sample.
type Recording struct {
	Format   string    `json:"format"`
	Settings Settings  `json:"settings"`
	Part     int       `json:"part"`
	Parts    int       `json:"parts"`
	Start    time.Time `json:"start"`
	CPU      CPU       `json:"cpu"`
	checker.History
}

type entry struct {
	Run    *checker.Record `json:"run,omitempty"`
	Sample *checker.Sample `json:"sample,omitempty"`
}

// counted is the first line. Its count shows whether the file was cut short.
type counted struct {
	*Recording
	Entries int `json:"entries"`
}

// Write writes the file that ReadRecording reads.
func (r *Recording) Write(out io.Writer) error {
	buffered := bufio.NewWriter(out)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(counted{r, len(r.Records) + len(r.Samples)}); err != nil {
		return err
	}
	for _, record := range r.Records {
		if err := encoder.Encode(entry{Run: record}); err != nil {
			return err
		}
	}
	for _, sample := range r.Samples {
		if err := encoder.Encode(entry{Sample: sample}); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// ReadRecording reads one machine's recording.
func ReadRecording(in io.Reader) (*Recording, error) {
	decoder := json.NewDecoder(in)
	r := counted{Recording: &Recording{}}
	if err := decoder.Decode(&r); err != nil || r.Format != recordingFormat || r.Part < 0 || r.Part >= r.Parts {
		return nil, fmt.Errorf("it is not a history in the format %s", recordingFormat)
	}
	for line := 2; line < 2+r.Entries; line++ {
		var e entry
		if err := decoder.Decode(&e); err != nil {
			return nil, fmt.Errorf("line %d of %d: %w", line, 1+r.Entries, err)
		}
		if e.Run != nil {
			e.Run.Tenant, e.Run.Label, e.Run.Outcome = shared(e.Run.Tenant), shared(e.Run.Label), shared(e.Run.Outcome)
			r.Records = append(r.Records, e.Run)
		} else if e.Sample != nil {
			r.Samples = append(r.Samples, e.Sample)
		}
	}
	return r.Recording, nil
}

// Merge joins the recordings of all the parts of one trace.
func Merge(parts []*Recording) (*Recording, error) {
	whole := *parts[0]
	if len(parts) != whole.Parts {
		return nil, fmt.Errorf("the trace was offered in %d parts, and there are histories of %d", whole.Parts, len(parts))
	}
	whole.Part, whole.Parts = 0, 1
	seen := map[int]bool{parts[0].Part: true}
	for _, part := range parts[1:] {
		if part.Base != whole.Base || part.Parts != len(parts) || !reflect.DeepEqual(part.Settings, whole.Settings) {
			return nil, errors.New("the histories are of different benchmarks")
		}
		if seen[part.Part] {
			return nil, fmt.Errorf("part %d is given twice", part.Part+1)
		}
		seen[part.Part] = true
		whole.Records, whole.Samples = append(whole.Records, part.Records...), append(whole.Samples, part.Samples...)
		if whole.CPU.RoleUs != nil {
			whole.CPU.RoleUs[toolRole] += part.CPU.RoleUs[toolRole]
		}
	}
	return &whole, nil
}
