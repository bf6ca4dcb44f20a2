package gitbridge

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/internal/cli/backup"
)

// A mention is one export's or review's trailers in a commit's message. Picking, rebasing and squashing keep them.
type mention struct {
	export
	// first is the oldest version that the export stands for.
	first uint64
	run   string
}

// isReview is true of a run's commit that is no version.
func (m mention) isReview() bool { return m.run != "" && m.version == 0 }

// mentionsIn returns those about the directory. A squashed commit may have several, indented or in a list.
func (w *workspace) mentionsIn(commit []byte) (all []mention) {
	var first, last uint64
	for paragraph := range strings.SplitSeq(unindented(string(commit)), "\n\n") {
		if _, err := fmt.Sscanf(paragraph, squashSubject, &first, &last); err == nil {
			continue
		}
		m := mention{export: *parseClaim("", []byte("\n\n"+paragraph)), run: trailer(paragraph, runTrailer)}
		if m.first = m.version; m.run == "" && m.version == last {
			m.first = first
		}
		if m.prefix == w.prefix && (m.run != "" || m.version != 0) {
			all = append(all, m)
		}
	}
	return all
}

func unindented(text string) string {
	var lines strings.Builder
	for line := range strings.SplitSeq(text, "\n") {
		lines.WriteString(strings.TrimSpace(strings.TrimLeft(line, " *")) + "\n")
	}
	return lines.String()
}

// had reports whether a mention is of a version that the workspace has been at, and whether that is still kept.
func (w *workspace) had(m mention) (had, kept bool, err error) {
	if m.version == 0 {
		return false, false, nil
	}
	if m.version <= w.head {
		switch commit, err := w.commit(m.version); {
		case err != nil && !isFreed(err):
			return false, false, err
		case commit != nil && strings.EqualFold(hex.EncodeToString(commit.Hash), m.hash):
			return true, true, nil
		case commit == nil && m.cluster == w.caller.Cluster:
			if history, err := w.laterHistory(); history == m.history || err != nil {
				return true, false, err
			}
		}
	}
	origins, err := w.origins()
	if err != nil {
		return false, false, err
	}
	continued, err := w.continued()
	isIn := func(o backup.Origin) bool { return o.Cluster == m.cluster && m.version <= o.Version }
	return slices.ContainsFunc(slices.Concat(origins, continued), isIn), false, err
}

// versions names what an export stands for.
func (m mention) versions() string {
	if m.first == m.version {
		return "version " + strconv.FormatUint(m.version, 10)
	}
	return fmt.Sprintf("versions %d to %d", m.first, m.version)
}

// A mentioner is a commit with mentions.
type mentioner struct {
	id  string
	raw []byte
	// isCopy is false of a merge, and of an export as it was written. It is true of a review.
	isCopy  bool
	changes func() (map[string]pathChange, error)
}

// eachMention visits those in the revision's commits since the bases that have some trailer, oldest first.
func (i *importer) eachMention(bases []string, trailer string, visit func(*mentioner, mention) error) error {
	return i.eachMentionIn(i.revision, bases, trailer, visit)
}

func (i *importer) eachMentionIn(revision string, bases []string, trailer string, visit func(*mentioner, mention) error) error {
	ids, err := i.repo.revList(revision, bases, "--topo-order", "--reverse", "--fixed-strings", "--grep="+trailer)
	if err != nil {
		return err
	}
	for _, id := range ids {
		c := &mentioner{id: id, changes: sync.OnceValues(func() (map[string]pathChange, error) { return i.repo.changesOf(id) })}
		if c.raw, err = i.objects.read(id); err != nil {
			return err
		}
		header, _, _ := strings.Cut(string(c.raw), "\n\n")
		claim := parseClaim(id, c.raw)
		c.isCopy = strings.Count(header, "\nparent ") < 2 && (claim.version == 0 || claim.rewritten)
		for _, m := range i.mentionsIn(c.raw) {
			if err := visit(c, m); err != nil {
				return err
			}
		}
	}
	return nil
}
