package gitrepo

import (
	"cmp"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
	"github.com/branchyard/branchyard/internal/workspace/gitmessage"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// defaultAuthor is that of a commit for which the agent names nobody.
const defaultAuthor = "agent <agent@branchyard.invalid>"

// A Description is what the agent's commits say of the run.
type Description struct{ Message, Author string }

// headFile returns the file that has the id of HEAD.
func (r *Repository) headFile() string {
	content, _ := r.read(".git/HEAD") // git says what is wrong with it
	if ref, symbolic := strings.CutPrefix(strings.TrimSpace(string(content)), "ref: "); symbolic {
		return ".git/" + ref
	}
	return ".git/HEAD"
}

// head returns the commit that HEAD names, or the zero id.
func (r *Repository) head() gitformat.ID {
	content, _ := r.read(r.headFile()) // git says what is wrong with it
	id, _ := gitformat.ParseID(strings.TrimSpace(string(content)))
	return id
}

// Describe joins the messages of the agent's commits that lead to HEAD, oldest first. The first author that they name
// is the run's, and the message lists any others. It reports whether that differs from its last result.
func (r *Repository) Describe() (described Description, changed bool) {
	if r.current.Load() == nil {
		return described, false
	}
	r.calling.Lock()
	defer r.calling.Unlock()
	r.Branch.SyncGitDir()
	head := r.head()
	if head == (gitformat.ID{}) {
		return described, false
	}
	var messages, authors []string
	for _, text := range slices.Backward(r.localCommits(head)) {
		headers, message, _ := strings.Cut(text, "\n\n")
		person, _, _ := strings.Cut(strings.TrimPrefix(headers, "author "), ">")
		messages = append(messages, strings.TrimSpace(message))
		if person += ">"; person != defaultAuthor && limits.CheckAuthor(person) == nil && !slices.Contains(authors, person) {
			authors = append(authors, person)
		}
	}
	message := strings.ToValidUTF8(gitmessage.Join(messages, authors), "\uFFFD")
	message = strings.ToValidUTF8(message[:min(len(message), limits.MessageText)], "")
	described = Description{message, cmp.Or(authors...)}
	changed, r.described = described != r.described, described
	return described, changed
}

// localCommits returns the text of the commits that git has made in this run, from one back, as far as is of use.
func (r *Repository) localCommits(newest gitformat.ID) (texts []string) {
	seen, room := map[gitformat.ID]bool{}, 16*limits.MessageText
	for next := []gitformat.ID{newest}; len(next) > 0 && room > 0; next = next[1:] {
		id := next[0]
		if seen[id] || !r.isLocal(id) {
			continue
		}
		seen[id] = true
		if object, err := r.readCommit(id); err == nil && !isIntake(object) {
			texts, next = append(texts, object.Text), append(next, object.Parents...)
			room -= len(object.Text) + commitBytes*len(object.Parents)
		}
	}
	return texts
}
