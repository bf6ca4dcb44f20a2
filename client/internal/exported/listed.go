package exported

import (
	"bufio"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
)

// A note's second line has its targets. Their files follow, since JSON takes ten times as long to read. Each is
// "MODE SHA256 PATH" and a NUL.

// A listedTarget says nothing by itself, so that no program can take the missing files for deleted ones.
type listedTarget struct {
	target
	// Listed is how many files follow, and ListedWhole stands for Whole.
	Listed      int  `json:"listed"`
	ListedWhole bool `json:"listed_whole"`
}

// writeListed leaves any error of out's for its Flush.
func writeListed(out *bufio.Writer, targets []*target) error {
	heads := make([]listedTarget, len(targets))
	for i, t := range targets {
		heads[i] = listedTarget{*t, len(t.Files), t.Whole}
		heads[i].Files, heads[i].Whole = map[string]File{}, false
	}
	err := json.NewEncoder(out).Encode(heads)
	for _, t := range targets {
		for quoted, file := range t.Files {
			line := append(strconv.AppendUint(out.AvailableBuffer(), uint64(file.Mode), 8), ' ')
			line = append(append(line, file.SHA256...), ' ')
			_, _ = out.Write(append(append(line, quoted...), 0))
		}
	}
	return err
}

func readListed(name string, first *header) ([]*target, error) {
	var heads []listedTarget
	targets := []*target{}
	err := readNote(name, func(text string) (err error) {
		for i := 0; err == nil && i < len(heads); i++ {
			text, err = heads[i].takeFiles(text)
			targets = append(targets, &heads[i].target)
		}
		return err
	}, first, &heads)
	if err != nil {
		return nil, err
	}
	return targets, nil
}

func (t *listedTarget) takeFiles(text string) (rest string, err error) {
	if t.Whole = t.Whole || t.ListedWhole; len(t.Files) == 0 {
		t.Files = make(map[string]File, max(0, min(t.Listed, len(text))))
	}
	for range t.Listed {
		line, rest, ends := strings.Cut(text, "\x00")
		octal, line, _ := strings.Cut(line, " ")
		hash, quoted, hasPath := strings.Cut(line, " ")
		mode, err := strconv.ParseUint(octal, 8, 32)
		if !ends || !hasPath || err != nil {
			return "", errors.New("its list of files breaks off")
		}
		t.Files[quoted], text = File{uint32(mode), hash}, rest
	}
	return text, nil
}
