package agent

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// Searcher answers searches. A search is a read of its result, and of none of the files that it passed over.
type Searcher interface {
	// Search returns hits in the order of a walk that takes each directory's names in byte order.
	Search(query Query) ([]Hit, error)
}

// A Query says what to search for and how much to report. The less it reports, the less can conflict.
// Unless it says otherwise, it leaves out hidden, ignored and binary files, and links.
//
// On the socket the call is "search", and each argument is NAME=VALUE, or a switch's NAME alone. A field's name there
// is in lower case with underscores, as in max_depth. The lists are sent as repeated pattern=, glob= and where=
// arguments.
//
// The result is pairs of fields. "file COUNT SIZE TIME", "directory", "link" and "undecided" are each followed by a
// path. "match NUMBER OFFSET" and "context NUMBER OFFSET" are followed by a line of the last file, with its newline.
// Numbers that are zero are left off the end.
type Query struct {
	// Path is the directory to search. The root is "".
	Path string
	// Patterns are tried on each line, in the syntax of package regexp. With none, every file is a hit.
	Patterns []string
	// Invert takes the lines that match no pattern.
	Invert bool

	// Globs select files as rg's --glob does. The last that matches decides, and "!" excludes.
	Globs []string
	// Where is an expression of find's: -name, -iname, -path, -ipath, -type, -prune, -print and its operators.
	Where []string
	// As is the name that Path has for Globs and Where. By default paths are relative to Path.
	As string
	// Names directly in Path have depth 1. A MaxDepth of zero sets no limit.
	MinDepth, MaxDepth int
	// Hidden takes names that start with a dot, and HiddenFiles takes those only if they are files.
	Hidden, HiddenFiles bool
	// NoIgnore pays no heed to .gitignore, .ignore and .rgignore files.
	NoIgnore bool
	// Tracked leaves out the branch's scratch.
	Tracked bool
	// Links and Dirs are hits by their names alone. Dirs includes Path itself.
	Links, Dirs bool
	// Binary takes the files that have a zero byte among their first 8,000.
	Binary bool
	// Decode drops a byte order mark, and reads UTF-16 after one.
	Decode bool

	// Files reports only which files match, and Counts how many lines do in each.
	Files, Counts bool
	// All reports the files with no match too.
	All bool
	// Before and After are lines of context, and MaxCount ends the search of a file after that many matches.
	Before, After, MaxCount int
	// Unnumbered hides the lines' numbers. With context, they still differ by one only between neighbours.
	Unnumbered bool
	// Offsets reports where each line starts and each file's size, and Times reports when each file was changed.
	Offsets, Times bool
	// Versions reports, as each file's count, the version that last changed it. It implies Times, and takes no patterns.
	Versions bool
	// Portable leaves a file undecided if grep, git and rg may disagree about it, with each other or with package regexp.
	// Spans extends that to which part of a line matches.
	Portable, Spans bool
	// Optional says that the caller reads the files itself if the search is refused. A check then does not fail for that.
	Optional bool
}

// A HitKind says what a search found at a path.
type HitKind string

// The kinds of hit.
const (
	HitFile      HitKind = "file"
	HitDirectory HitKind = "directory"
	HitLink      HitKind = "link"
	// HitUndecided is a file that the caller must read to know: it is too large, or see Query.Portable.
	HitUndecided HitKind = "undecided"
)

// A Hit is one path of a search's result. What the query did not ask for is zero.
type Hit struct {
	Kind HitKind
	Path string
	// Count is of matching lines. With Query.Files it is 1 at most.
	Count, Size, MtimeNs int64
	Lines                []Line
}

// A Line is a match, or context.
type Line struct {
	Match          bool
	Number, Offset int64
	// Text ends with a newline, unless the file does not.
	Text []byte
}

// A queryField is one field of a Query, by its name in the protocol.
type queryField struct {
	name  string
	value any
}

func (q *Query) table() []queryField {
	return []queryField{
		{"path", &q.Path}, {"pattern", &q.Patterns}, {"invert", &q.Invert},
		{"glob", &q.Globs}, {"where", &q.Where}, {"as", &q.As}, {"min_depth", &q.MinDepth}, {"max_depth", &q.MaxDepth},
		{"hidden", &q.Hidden}, {"hidden_files", &q.HiddenFiles}, {"no_ignore", &q.NoIgnore}, {"tracked", &q.Tracked},
		{"links", &q.Links}, {"dirs", &q.Dirs}, {"binary", &q.Binary}, {"decode", &q.Decode},
		{"files", &q.Files}, {"counts", &q.Counts}, {"all", &q.All}, {"before", &q.Before}, {"after", &q.After}, {"max_count", &q.MaxCount},
		{"unnumbered", &q.Unnumbered}, {"offsets", &q.Offsets}, {"times", &q.Times}, {"portable", &q.Portable}, {"spans", &q.Spans},
		{"versions", &q.Versions}, {"optional", &q.Optional},
	}
}

// Fields returns the query as the arguments of the search call: NAME for each switch that is on, and NAME=VALUE for the rest.
func (q *Query) Fields() (fields [][]byte) {
	for _, field := range q.table() {
		add := func(value string) { fields = append(fields, []byte(field.name+"="+value)) }
		switch value := field.value.(type) {
		case *bool:
			if *value {
				fields = append(fields, []byte(field.name))
			}
		case *int:
			if *value != 0 {
				add(strconv.Itoa(*value))
			}
		case *string:
			if *value != "" {
				add(*value)
			}
		case *[]string:
			for _, item := range *value {
				add(item)
			}
		}
	}
	return fields
}

// ParseQuery reverses Query.Fields.
func ParseQuery(fields [][]byte) (Query, error) {
	var q Query
	values := map[string]any{}
	for _, field := range q.table() {
		values[field.name] = field.value
	}
	for _, field := range fields {
		name, text, valid := strings.Cut(string(field), "=")
		switch value := values[name].(type) {
		case *bool:
			*value, valid = true, !valid
		case *int:
			n, err := strconv.ParseUint(text, 10, 31)
			*value, valid = int(n), err == nil
		case *string:
			*value = text
		case *[]string:
			*value = append(*value, text)
		default:
			valid = false
		}
		if !valid {
			return q, fmt.Errorf("%.60q is not part of a search", field)
		}
	}
	return q, nil
}

// AppendFields adds the hit to the result of a search call. That is pairs of fields: a word with up to three
// numbers after it, and then a path or a line.
func (h *Hit) AppendFields(fields [][]byte) [][]byte {
	fields = append(fields, heading(string(h.Kind), h.Count, h.Size, h.MtimeNs), []byte(h.Path))
	for _, line := range h.Lines {
		word := "context"
		if line.Match {
			word = "match"
		}
		fields = append(fields, heading(word, line.Number, line.Offset), line.Text)
	}
	return fields
}

// plainFile heads every hit of a listing.
var plainFile = []byte(HitFile)

func heading(word string, numbers ...int64) []byte {
	for len(numbers) > 0 && numbers[len(numbers)-1] == 0 {
		numbers = numbers[:len(numbers)-1]
	}
	if len(numbers) == 0 && word == string(HitFile) {
		return plainFile
	}
	text := append(make([]byte, 0, 16), word...)
	for _, n := range numbers {
		text = strconv.AppendInt(append(text, ' '), n, 10)
	}
	return text
}

// AppendHits reverses Hit.AppendFields, for any number of hits.
func AppendHits(hits []Hit, fields [][]byte) []Hit {
	for ; len(fields) >= 2; fields = fields[2:] {
		var numbers [3]int64
		word, rest, _ := bytes.Cut(fields[0], []byte{' '})
		for i := 0; i < len(numbers) && len(rest) > 0; i++ {
			var digits []byte
			digits, rest, _ = bytes.Cut(rest, []byte{' '})
			numbers[i] = number(digits)
		}
		if match := string(word) == "match"; len(hits) > 0 && (match || string(word) == "context") {
			last := &hits[len(hits)-1]
			last.Lines = append(last.Lines, Line{match, numbers[0], numbers[1], fields[1]})
			continue
		}
		kind := HitFile // most are, and so share one string
		if string(word) != string(kind) {
			kind = HitKind(word)
		}
		hits = append(hits, Hit{Kind: kind, Path: string(fields[1]), Count: numbers[0], Size: numbers[1], MtimeNs: numbers[2]})
	}
	return hits
}

var _ Searcher = (*Client)(nil)

// Search implements Searcher.
func (c *Client) Search(query Query) ([]Hit, error) {
	result, err := c.call(2, "search", query.Fields()...)
	return AppendHits(make([]Hit, 0, len(result)/2), result), err
}
