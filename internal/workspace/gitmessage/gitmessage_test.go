package gitmessage

import (
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func trailersOf(t *testing.T, message string) []string {
	git := exec.Command("git", "interpret-trailers", "--parse")
	git.Stdin, git.Dir, git.Env = strings.NewReader(message+"\n"), t.TempDir(), []string{"GIT_CONFIG_NOSYSTEM=1"}
	listing, err := git.Output()
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(strings.Lines(string(listing)))
}

// Whatever git takes for a trailer of some messages, it takes for one after they are joined and added to.
func TestGitFindsEveryTrailerAgain(t *testing.T) {
	lines := []string{"", "", "Some words", "fix: a thing", "Signed-off-by: Ann <a@b>", "Co-authored-by: Bob <b@c>", "  goes on", "Not a key: x", "Fixes : 7"}
	random := rand.New(rand.NewPCG(1, 0))
	for range 60 {
		var messages []string
		want := []string{"Co-authored-by: Eve <e@f>\n", "Added: last\n"}
		for range 1 + random.IntN(2) {
			message := "Subject: one"
			for range random.IntN(6) {
				message += "\n" + lines[random.IntN(len(lines))]
			}
			messages, want = append(messages, message), append(want, trailersOf(t, message)...)
		}
		joined := WithTrailers(Join(messages, []string{"Ann <a@b>", "Eve <e@f>"}), "Added: last")
		got := trailersOf(t, joined)
		for _, trailer := range want {
			if !slices.Contains(got, trailer) {
				t.Fatalf("of %q, git finds no %q in\n%s", messages, trailer, joined)
			}
		}
	}
}
