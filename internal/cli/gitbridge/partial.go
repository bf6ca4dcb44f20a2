package gitbridge

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

// These variables and settings say how to reach a remote, and change no result.
var transportVariables = []string{"GIT_SSH", "GIT_SSL_", "GIT_ASKPASS", "GIT_TERMINAL_PROMPT"}

const transportSettings = `^((url|credential|http|protocol|ssh)\.|core\.(sshcommand|askpass|gitproxy)$)`

// reachOfPromisor returns, for a partial clone, the caller's transportSettings as variables.
// Those would outrank the repository's own, so it leaves out the ones that the repository sets.
func (r repository) reachOfPromisor() (variables []string, err error) {
	if remote, err := r.promisor(); remote == "" {
		return nil, err
	}
	query := exec.CommandContext(r.ctx, "git", "-C", r.dir, "config", "--null", "--get-regexp", transportSettings)
	query.Env = r.environment("GIT_CONFIG_")
	all, found, err := answer(r.output(query, "config"))
	if !found {
		return nil, err
	}
	own, _, err := r.ask("config", "--name-only", "--get-regexp", transportSettings)
	count := 0
	for setting := range strings.SplitSeq(strings.TrimSuffix(all, "\x00"), "\x00") {
		key, value, hasValue := strings.Cut(setting, "\n")
		if !hasValue {
			value = "true"
		}
		if !slices.Contains(strings.Split(own, "\n"), key) {
			variables = append(variables, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", count, key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", count, value))
			count++
		}
	}
	return append(variables, fmt.Sprint("GIT_CONFIG_COUNT=", count)), err
}

// prefetch has a partial clone fetch, in one request, those of some commits' blobs that are wanted and that it lacks.
// Git would otherwise fetch each by itself as it is read. A repository that is whole is only asked for its settings.
func (r repository) prefetch(commits []string, wanted func() map[string]bool) error {
	remote, err := r.promisor()
	if err != nil || remote == "" {
		return err
	}
	listing, err := r.feed(strings.Join(commits, "\n")+"\n", "rev-list", "--objects", "--no-object-names", "--no-walk",
		"--missing=print", "--stdin")
	if err != nil {
		return err
	}
	var missing strings.Builder
	isWanted := wanted()
	for line := range strings.SplitSeq(listing, "\n") {
		if id, isMissing := strings.CutPrefix(line, "?"); isMissing && isWanted[id] {
			missing.WriteString(id + "\n")
		}
	}
	if missing.Len() == 0 {
		return nil
	}
	// These are the options of git's own fetch from a promisor. The caller's settings say how to reach it.
	fetch := exec.CommandContext(r.ctx, "git", slices.Concat([]string{"-C", r.dir}, sealedSettings, []string{
		"-c", "fetch.negotiationAlgorithm=noop", "fetch", "--no-tags", "--no-write-fetch-head",
		"--recurse-submodules=no", "--filter=blob:none", "--stdin", "--end-of-options", remote,
	})...)
	fetch.Env = r.environment(append([]string{"GIT_CONFIG_"}, transportVariables...)...)
	fetch.Stdin = strings.NewReader(missing.String())
	_, err = r.output(fetch, "fetch")
	return err
}

// promisor returns the remote that a partial clone was made from, or "".
func (r repository) promisor() (string, error) {
	settings, _, err := r.ask("config", "--type=bool", "--get-regexp", `^remote\..*\.promisor$`)
	for line := range strings.SplitSeq(settings, "\n") {
		if key, isSet := strings.CutSuffix(line, ".promisor true"); isSet {
			return strings.TrimPrefix(key, "remote."), nil
		}
	}
	return "", err
}

// prefetchMerge fetches the blobs that merging the revision will read: both sides of each path that it changes.
func (i *importer) prefetchMerge(bases []string, base, theirs tree) error {
	commits, err := i.repo.present(append([]string{i.revision}, bases...)...)
	if err != nil {
		return err
	}
	return i.repo.prefetch(commits, func() map[string]bool {
		wanted := map[string]bool{}
		for _, path := range changedPaths(base, theirs) {
			wanted[base[path].id], wanted[theirs[path].id] = true, true
		}
		return wanted
	})
}
