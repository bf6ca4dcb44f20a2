package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime"
	"time"

	"github.com/branchyard/branchyard/internal/bench/checker"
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

// linesAtOnce are encoded or decoded on all cores, in pieces of linesPerPiece.
const linesAtOnce, linesPerPiece = 1 << 16, 1 << 10

// Write writes the file that ReadRecording reads.
func (r *Recording) Write(out io.Writer) error {
	entries := len(r.Records) + len(r.Samples)
	if err := json.NewEncoder(out).Encode(counted{r, entries}); err != nil {
		return err
	}
	pieces := make([]bytes.Buffer, linesAtOnce/linesPerPiece)
	for first := 0; first < entries; first += linesAtOnce {
		if err := forEach(context.Background(), len(pieces), runtime.GOMAXPROCS(0), func(_ context.Context, piece int) (err error) {
			encoder, from := json.NewEncoder(&pieces[piece]), first+piece*linesPerPiece
			for i := from; i < min(from+linesPerPiece, entries) && err == nil; i++ {
				if i < len(r.Records) {
					err = encoder.Encode(entry{Run: r.Records[i]})
				} else {
					err = encoder.Encode(entry{Sample: r.Samples[i-len(r.Records)]})
				}
			}
			return err
		}); err != nil {
			return err
		}
		for i := range pieces {
			if _, err := pieces[i].WriteTo(out); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadRecording reads one machine's recording.
func ReadRecording(in io.Reader) (*Recording, error) {
	reader := bufio.NewReaderSize(in, 1<<20)
	r := counted{Recording: &Recording{}}
	if first, _ := reader.ReadBytes('\n'); json.Unmarshal(first, &r) != nil || r.Format != recordingFormat || r.Part < 0 || r.Part >= r.Parts {
		return nil, fmt.Errorf("it is not a history in the format %s", recordingFormat)
	}
	for done := 0; done < r.Entries; done += linesAtOnce {
		lines := make([][]byte, min(linesAtOnce, r.Entries-done))
		for i := range lines {
			var err error
			if lines[i], err = reader.ReadBytes('\n'); err != nil && len(lines[i]) == 0 {
				return nil, fmt.Errorf("line %d of %d: %w", 2+done+i, 1+r.Entries, err)
			}
		}
		entries := make([]entry, len(lines))
		if err := forEach(context.Background(), linesAtOnce/linesPerPiece, runtime.GOMAXPROCS(0), func(_ context.Context, piece int) error {
			for i := piece * linesPerPiece; i < min((piece+1)*linesPerPiece, len(lines)); i++ {
				if err := json.Unmarshal(lines[i], &entries[i]); err != nil {
					return fmt.Errorf("line %d of %d: %w", 2+done+i, 1+r.Entries, err)
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
		for _, e := range entries {
			if e.Run != nil {
				r.Records = append(r.Records, withSharedWords(e.Run))
			} else if e.Sample != nil {
				r.Samples = append(r.Samples, e.Sample)
			}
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
