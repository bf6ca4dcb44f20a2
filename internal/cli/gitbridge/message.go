package gitbridge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitmessage"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// These bound what an import's message takes from its commits. Its own trailers come first, but for a subject.
const describedCommits, describedBytes, subjectBytes = 64, limits.MessageText / 2, 256

// ownTrailer matches those that exports and imports write. A copy of one would speak for a commit that it is not about.
var ownTrailer = lazy.Regexp(`(?m)^[ *]*(Branchyard-(Tenant|Run|Cluster|Version|Hash|View|Prefix|History)|Merged-With|Reviewed-Run|Other-Commits|Accepted-Lost-Runs|Git-Author|Git-Commit): .*\n?`)

// message describes the import, as a check and the log then show it.
func (i *importer) message(bases []string, p *plan) (string, error) {
	trailers, err := i.mergedWithTrailers(p)
	if err != nil {
		return "", err
	}
	reviewed, err := i.reviewedTrailers(bases, p)
	if err != nil {
		return "", err
	}
	if trailers += reviewed; reviewed != "" && i.options.AcceptLostRuns {
		trailers += access.AcceptedLostRunsTrailer
	}
	text, author, err := i.describeCommits(bases, max(subjectBytes, describedBytes-len(trailers)))
	if author != "" {
		trailers += access.GitAuthorTrailer + author + "\n"
	}
	return gitmessage.WithTrailers(strings.ToValidUTF8(cmp.Or(i.options.Message, text), "?"), trailers+access.GitTrailer+i.revision), err
}

// describeCommits joins the messages of the revision's new commits, newest first, and returns the newest one's author.
// Of merges, only the revision's own counts, for its message. A first import has just the revision's.
func (i *importer) describeCommits(bases []string, room int) (message, author string, err error) {
	ids := []string{i.revision}
	if len(bases) > 0 {
		others, err := i.repo.revList(i.revision, bases, "--topo-order", "--no-merges", fmt.Sprint("--max-count=", describedCommits))
		if ids = slices.Compact(append(ids, others...)); err != nil {
			return "", "", err
		}
	}
	listing, err := i.repo.feed(strings.Join(ids, "\n")+"\n", "rev-list", "--stdin", "--no-walk=unsorted", "--no-commit-header", "--format=%x00%P%n%an <%ae>%n%B")
	var messages, authors []string
	for commit := range strings.SplitSeq(listing, "\x00") {
		fields := strings.SplitN(commit+"\n", "\n", 3)
		if len(fields) < 3 || room <= 0 {
			continue
		}
		parents, person, text := fields[0], fields[1], ownTrailer().ReplaceAllString(fields[2], "")
		messages, room = append(messages, text[:min(len(text), room)]), room-len(text)-len(person)
		isPerson := limits.CheckAuthor(person) == nil && !strings.HasSuffix(person, committerDomain+">")
		if isPerson && !slices.Contains(authors, person) && (len(ids) == 1 || !strings.Contains(parents, " ")) {
			authors = append(authors, person)
		}
	}
	return gitmessage.Join(messages, authors), cmp.Or(authors...), err
}
