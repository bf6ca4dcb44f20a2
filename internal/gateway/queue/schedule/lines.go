package schedule

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A Line is one run to add.
type Line struct {
	// Number counts a file's lines from 1.
	Number int
	ID     string
	// Spec is an encoded RunSpec without its id, and without what the defaults have.
	Spec  []byte
	After []string
}

// A LineError says what is wrong with one line.
type LineError struct {
	Line int
	Err  error
}

func (e LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e LineError) Unwrap() error { return e.Err }

// lineFields is a line as it is written. Pointers tell null from an empty string.
type lineFields struct {
	ID           *string            `json:"id"`
	Command      []*string          `json:"command"`
	Env          map[string]*string `json:"env"`
	Message      string             `json:"message"`
	After        []string           `json:"after"`
	InlineScript []byte             `json:"inline_script"`
}

var fieldShapes = map[string]string{
	"":   `a line must be an object, such as {"command": ["make", "fix"]}`,
	"id": `"id" must be a string`, "message": `"message" must be a string`,
	"command": `"command" must be a list of strings, such as ["sh", "-c", "make fix"]`,
	"env":     `"env" must be an object whose values are strings`,
	"after":   `"after" must be a list of ids`, "inline_script": `"inline_script" must be a string in base64`,
}

// Parse reads a campaign's file, and has check judge each run. A run with no id gets one made of prefix and a hash of
// salt and the line, so the same file gives the same ids, in whatever order its lines are. They must fit in room bytes.
func Parse(file io.Reader, prefix, salt string, room int64, check func(*api.RunSpec) error) ([]Line, error) {
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, limits.CampaignLine)
	var lines []Line
	copies := map[string]int{} // of the lines that have no id
	number, size, links := 1, 0, 0
	for ; scanner.Scan(); number++ {
		size += len(scanner.Bytes()) + 1
		if size > limits.CampaignFile || len(lines) == limits.CampaignRuns {
			return nil, LineError{number, fmt.Errorf("a file may have %d MiB and %d runs",
				limits.CampaignFile>>20, limits.CampaignRuns)}
		}
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		line, err := parseLine(text, check)
		if err != nil {
			return nil, LineError{number, err}
		}
		links += len(line.After)
		if err := limits.Check(
			`the number of ids in "after", over all lines,`,
			int64(links),
			limits.CampaignLinks,
		); err != nil {
			return nil, LineError{number, err}
		}
		if line.Number = number; line.ID == "" {
			line.ID = prefix + "-" + hashLine(salt, line)
			if copies[line.ID]++; copies[line.ID] > 1 {
				line.ID = fmt.Sprintf("%s-%d", line.ID, copies[line.ID])
			}
		}
		if room -= line.bytes(); room < 0 {
			return nil, LineError{number, errors.New("the gateway has no memory to read more of one file: start the campaign with several, one after another")}
		}
		lines = append(lines, line)
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return nil, LineError{number, fmt.Errorf("it has over %d MiB", limits.CampaignLine>>20)}
	}
	return lines, scanner.Err()
}

func hashLine(salt string, line Line) string {
	sum := sha256.Sum256(slices.Concat([]byte(salt), line.Spec, []byte(strings.Join(line.After, "\x00"))))
	return strings.ToLower(base32.StdEncoding.EncodeToString(sum[:10]))
}

func decodeLine(text []byte) (fields lineFields, err error) {
	if !utf8.Valid(text) {
		return fields, errors.New("it is not UTF-8")
	}
	// encoding/json would replace half of a surrogate pair, let the last of two keys win, and show a byte as a character.
	var names struct{ ID, Command, Env, Message, After, InlineScript jsontext.Value }
	strict := jsonv2.UnmarshalDecode(jsontext.NewDecoder(bytes.NewBuffer(text)), &names, jsonv2.MatchCaseInsensitiveNames(true))
	if malformed, ok := errors.AsType[*jsontext.SyntacticError](strict); ok {
		return fields, fmt.Errorf("it is not one JSON object: %s", strings.TrimPrefix(malformed.Error(), "jsontext: "))
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&fields)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field, _, _ := strings.Cut(mistyped.Field, ".")
		return fields, errors.New(fieldShapes[field])
	}
	if err != nil {
		return fields, fmt.Errorf(`it is not one JSON object of "id", "command", "env", "message" and "after": %s`,
			strings.TrimPrefix(err.Error(), "json: "))
	}
	if decoder.InputOffset() < int64(len(text)) {
		return fields, errors.New("there is more after its JSON object")
	}
	return fields, nil
}

func parseLine(text []byte, check func(*api.RunSpec) error) (Line, error) {
	fields, err := decodeLine(text)
	if err != nil {
		return Line{}, err
	}
	if len(fields.Command) == 0 && len(fields.InlineScript) == 0 {
		return Line{}, errors.New(`it has no "command"`)
	}
	spec := &api.RunSpec{InlineScript: fields.InlineScript, Message: fields.Message}
	for _, argument := range fields.Command {
		if argument == nil {
			return Line{}, errors.New(fieldShapes["command"])
		}
		spec.Command = append(spec.Command, *argument)
	}
	for _, name := range slices.Sorted(maps.Keys(fields.Env)) {
		if name == "" || strings.Contains(name, "=") {
			return Line{}, fmt.Errorf("%q is not the name of an environment variable", name)
		}
		if fields.Env[name] == nil {
			return Line{}, errors.New(fieldShapes["env"])
		}
		spec.Env = append(spec.Env, name+"="+*fields.Env[name])
	}
	line := Line{After: slices.Compact(slices.Sorted(slices.Values(fields.After)))}
	line.Spec, _ = spec.MarshalVT() // it has no field that can fail
	if fields.ID != nil {
		line.ID = *fields.ID
		if line.ID == "" || len(line.ID) > limits.CampaignID || FirstID(line.ID) != line.ID {
			return Line{}, fmt.Errorf("an id must have 1 to %d bytes, and not end in %q and a number",
				limits.CampaignID, retrySuffix)
		}
	}
	spec.Id = line.ID
	if err := limits.Check(`the length of "after"`, int64(len(line.After)), limits.Predecessors); err != nil {
		return Line{}, err
	}
	return line, check(spec)
}
