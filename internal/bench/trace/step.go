package trace

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// jsonStep is a step as a trace spells it.
type jsonStep struct {
	Op    string  `json:"op"`
	Path  *string `json:"path,omitempty"`
	To    *string `json:"to,omitempty"`
	Key   *string `json:"key,omitempty"`
	Line  *int64  `json:"line,omitempty"`
	Text  *string `json:"text,omitempty"`
	Pad   *int64  `json:"pad,omitempty"`
	Ms    *int64  `json:"ms,omitempty"`
	Value *int64  `json:"value,omitempty"`
	By    *int64  `json:"by,omitempty"`
	Code  *int64  `json:"code,omitempty"`
	Min   *int64  `json:"min,omitempty"`
	Max   *int64  `json:"max,omitempty"`

	RetryPaths []string `json:"retry_paths,omitempty"`
}

// fields lists what each op takes.
var fields = map[script.Op][]string{
	script.Read: {"path"}, script.List: {"path"}, script.Scan: {"path"}, script.Delete: {"path"},
	script.Think: {"ms"}, script.Burn: {"ms"}, script.Set: {"value"}, script.StopIf: {"min", "max"},
	script.Add: {"path", "by"}, script.Write: {"path", "text", "pad"}, script.Create: {"path", "text", "pad"},
	script.Rename: {"path", "to"}, script.EditLine: {"path", "line", "text"}, script.SetKey: {"path", "key", "text"},
	script.Append: {"path", "text"}, script.Incr: {"key", "by"}, script.Get: {"key"}, script.Put: {"key", "text"},
	script.Send: {"to", "text"}, script.Crash: {"code"}, script.Search: {"path", "text"},
}

// searchable matches the texts of searches. None is as long as a line of filler.
var searchable = lazy.Regexp(`^[\w .-]{1,63}$`)

// optional gives the value that each optional field has when it is left out.
var optional = map[string]int64{"pad": 0, "min": math.MinInt64, "max": math.MaxInt64}

// textField pairs a string field in a trace with its place in a step. Both are nil for a number.
func (j *jsonStep) textField(name string, step *script.Step) (**string, *string) {
	switch name {
	case "path":
		return &j.Path, &step.Path
	case "to":
		return &j.To, &step.Name
	case "key":
		return &j.Key, &step.Name
	case "text":
		return &j.Text, &step.Text
	}
	return nil, nil
}

// numberField pairs any other field with its place in a step.
func (j *jsonStep) numberField(name string, step *script.Step) (**int64, *int64) {
	switch name {
	case "line":
		return &j.Line, &step.Number
	case "pad":
		return &j.Pad, &step.Number
	case "ms":
		return &j.Ms, &step.Number
	case "value":
		return &j.Value, &step.Number
	case "by":
		return &j.By, &step.Number
	case "code":
		return &j.Code, &step.Number
	case "min":
		return &j.Min, &step.Number
	}
	return &j.Max, &step.Max
}

func spell(step *script.Step) jsonStep {
	j := jsonStep{Op: step.Op.String(), RetryPaths: step.RetryPaths()}
	for _, name := range fields[step.Op] {
		if spelled, text := j.textField(name, step); spelled != nil {
			*spelled = text
			continue
		}
		spelled, number := j.numberField(name, step)
		if usual, ok := optional[name]; !ok || *number != usual {
			*spelled = number
		}
	}
	return j
}

func (j *jsonStep) parse(step *script.Step) error {
	var known bool
	if step.Op, known = script.OpNamed(j.Op); !known {
		return fmt.Errorf("there is no op %q", j.Op)
	}
	for _, name := range fields[step.Op] {
		var present bool
		if spelled, text := j.textField(name, step); spelled != nil {
			if present = *spelled != nil; present {
				*text = **spelled
			}
		} else if spelled, number := j.numberField(name, step); *spelled != nil {
			*number, present = **spelled, true
		} else {
			*number, present = optional[name]
		}
		if !present {
			return fmt.Errorf("%s needs the field %q", step.Op, name)
		}
	}
	if err := checkRetryPaths(step.Op, j.RetryPaths); err != nil {
		return err
	}
	if len(j.RetryPaths) > 0 {
		step.SetRetryPaths(j.RetryPaths)
	}
	return checkStep(step)
}

func checkRetryPaths(op script.Op, paths []string) error {
	for _, path := range paths {
		if op != script.Read && op != script.Scan {
			return errors.New("only read and scan take retry_paths")
		}
		if err := limits.CheckPath(path); err != nil {
			return err
		}
	}
	return nil
}

func checkStep(step *script.Step) error {
	switch step.Op {
	case script.Think, script.Burn:
		if step.Number < 0 {
			return errors.New("ms is negative")
		}
	case script.Crash:
		if step.Number == 0 {
			return errors.New("a crash needs a code other than 0")
		}
	case script.Write, script.Create:
		return errors.Join(limits.CheckPath(step.Path), checkPad(step.Number))
	case script.Rename:
		return errors.Join(limits.CheckPath(step.Path), limits.CheckPath(step.Name))
	case script.SetKey:
		if strings.ContainsAny(step.Name, "=\n") {
			return fmt.Errorf("the key %q holds = or a newline", step.Name)
		}
		return limits.CheckPath(step.Path)
	case script.Read, script.Add, script.Delete, script.EditLine, script.Append:
		return limits.CheckPath(step.Path)
	case script.List, script.Scan, script.Search:
		if step.Op == script.Search && !searchable().MatchString(step.Text) {
			return errors.New("a search's text has 1 to 63 letters, digits, spaces, dots, hyphens or underscores")
		}
		if step.Path != "" && step.Path != "." {
			return limits.CheckPath(strings.TrimSuffix(step.Path, "/"))
		}
	}
	return nil
}

func checkPad(lines int64) error {
	if lines < 0 {
		return errors.New("a pad is negative")
	}
	return limits.Check("a pad", lines, limits.FileSize/script.FillerLineBytes)
}
