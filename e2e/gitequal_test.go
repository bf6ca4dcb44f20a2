package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// Each story has the workspace and the branch "request" make CHANGE, by itself or as a copy of the other's.
var (
	changesMadeApart = []string{
		`land 'CHANGE'; commit 'CHANGE'`,
		`land 'CHANGE'; land 'chmod +x FILE'; land 'chmod -x FILE'; commit 'CHANGE'`,
		`by run --dry-run --id ID -- sh -c 'CHANGE'; by apply ID; commit 'CHANGE'`,
		`r switch -c ID; commit 'CHANGE; echo ID > a'; by import r; r switch request; commit 'CHANGE; echo ID > b'`,
		`land 'CHANGE'; r switch -c ID; commit 'echo ID > a'; by import r; r switch request; r merge ID; commit 'CHANGE'`,
		`r switch -c ID; commit 'CHANGE; : one'; by import r; r switch request; commit 'CHANGE; : two'`,
		`r switch -c ID; commit 'CHANGE; sed -i 1s/$/x/ list'; by import r; r switch request; commit 'CHANGE; echo ID >> list'`,
		`r switch -c ID; commit 'CHANGE; echo ID > a'; by import r; r switch request; commit 'CHANGE; echo ID > a; echo ID > b'`,
		`r switch -c ID; commit 'CHANGE'; by import r; r switch request; commit 'CHANGE; : like '$(r rev-parse ID)`,
		`by run --dry-run --id ID -- sh -c 'CHANGE'; by export --git r --run ID; by apply ID; commit 'CHANGE'`,
	}
	changesCopied = []string{
		`commit 'CHANGE; echo ID > a'; by import r; r commit --amend -m Amended`,
		`commit 'CHANGE'; commit 'echo ID > a'; by import r; r reset --soft HEAD~2; r commit -m Squashed`,
		`commit 'CHANGE'; by import r --base HEAD^`,
		`commit 'CHANGE'; by import r; r commit --amend -m Amended`,
		`r switch -c ID; commit 'CHANGE'; by import r; r switch request; commit 'echo ID > b'; r cherry-pick ID`,
		`r switch -c ID; commit 'CHANGE'; by import r; r switch request; r merge --squash ID; r commit --no-edit`,
		`by run --dry-run --id ID -- sh -c 'CHANGE'; by export --git r --run ID; by apply ID; r merge --squash run/ID; r commit --no-edit`,
		`by run --dry-run --id ID -- sh -c 'CHANGE'; by export --git r --run ID; by apply ID; r merge run/ID; r branch -D run/ID`,
		`land 'CHANGE'; by export --git r; commit 'echo ID > b'; r cherry-pick branchyard`,
		`land 'CHANGE'; land 'echo ID > a'; by export --git r; commit 'echo ID > b'; r merge --squash branchyard; r commit --no-edit`,
	}
)

func TestRandomImportsTellAnEqualChangeFromItsCopy(t *testing.T) {
	script := `rule NEWS append CHANGELOG.md changelog counts keys list lines
		commit 'echo first > NEWS; printf "# Changelog\n\n## Unreleased\n\n- first\n" > CHANGELOG.md; echo builds=1 > counts; seq 9 > list'; by import r`
	stories := uint64(len(changesMadeApart) + len(changesCopied))
	for _, seed := range sequenceSeeds(stories) {
		random, id := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("seed-", seed)
		file, change := "counts", fmt.Sprintf(`n=$(cut -d= -f2 counts); echo builds=$((n + %d)) > counts`, 1+random.IntN(2))
		if random.IntN(3) > 0 {
			file = []string{"NEWS", "CHANGELOG.md"}[random.IntN(2)]
			change = "echo - " + id + " >> " + file
		}
		var story string
		if n := int(seed % stories); n < len(changesMadeApart) {
			story = changesMadeApart[n] + "; fails FILE by import r"
		} else if story = changesCopied[n-len(changesMadeApart)]; strings.Contains(story, "--base") {
			story += "; by import r --base HEAD^"
		} else {
			story += "; by import r"
		}
		story = strings.NewReplacer("CHANGE", change, "FILE", file, "ID", id).Replace(story + "; by cat FILE | cmp - r/FILE")
		script += "\nby export --git r; r switch -C request branchyard; " + story
	}
	runGitCase(t, script)
}

// A restore makes one commit of all that came before it.
func TestImportsTellAnEqualChangeFromItsCopyAfterARestore(t *testing.T) {
	runGitCase(t, `rule NEWS append LOG append NOTES append; commit 'echo first | tee NEWS LOG NOTES'; by import r; by export --git r
		r switch -c amended main; commit 'echo imported >> NOTES'; by import r; r commit --amend -m Amended
		r switch -c equal main; commit 'echo imported >> NOTES; echo 1 > b'
		land 'echo same >> NEWS'; r switch -c apart main; commit 'echo same >> NEWS'
		land 'echo before >> LOG'; by backup older; land 'echo 1 > a'; by export --git r --squash
		by down; export BRANCHYARD_DIR=$SECOND; by up --sequencers 1 --stores 1 --gateways 1 --workers 1; by restore older
		fails NEWS by import r --rev apart; fails NOTES by import r --rev equal; by import r --rev amended; by import r --rev branchyard
		is 'first same first before first imported 1' eval 'by cat NEWS; by cat LOG; by cat NOTES; by cat a'`)
}
