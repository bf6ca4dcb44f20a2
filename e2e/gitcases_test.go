package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func upSmall(t *testing.T) *cluster {
	return up(t, "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "1")
}

// gitPrelude starts each of gitCases, in an empty folder and with a new cluster. The repository r has the files a and b.
const gitPrelude = `
export HOME=$PWD XDG_CONFIG_HOME=$PWD/xdg GIT_CONFIG_GLOBAL=$PWD/config GIT_CONFIG_NOSYSTEM=1 GORACE=atexit_sleep_ms=0
git config --global init.defaultBranch main; git config --global protocol.file.allow always
land() { by run -- sh -ec "$1"; }
r() { git -C r "$@"; }
commit() { (cd r; eval "$1"; git add -A; git commit -qm "$1"); }
is() { want=$1; shift; got=$("$@" | xargs); [ "$got" = "$want" ] || { echo "$*: got '$got', want '$want'"; exit 1; }; }
fails() { want=$1; shift; if got=$("$@" 2>&1); then echo "$*: succeeded"; exit 1; fi; case $got in *"$want"*) ;; *) echo "$*: $got"; exit 1; esac; }
rule() { printf '[[merge]]\npath = "%s"\nrule = "%s"\n' "$@" > policy; by policy set policy; }
restore() { by backup saved; by down; export BRANCHYARD_DIR=$1; by up --sequencers 1 --stores 1 --gateways 1 --workers 1; by restore saved; rm saved; }
git init -q r; commit 'echo 0 > a; echo 0 > b'
set -x
`

var gitCases = map[string]string{
	"two pull requests": `by import r
		r switch -c one; commit 'echo 1 > a; echo new > c'; r switch -c two main; commit 'echo 2 > b'
		by import r --rev one --id one; by import r --rev two; is '1 2 new' eval 'by cat a; by cat b; by cat c'
		is 3 eval 'by log --json | grep -o "\"version\"" | wc -l'
		by import r --rev main; is 1 by cat a
		by revert one; is 'a b' by ls; is 2 by cat b
		by import r --rev one; is 'a b c' by ls
		by import r --base one --rev main; is 'a b' by ls`,
	"a rollback": `commit 'echo 1 > a'; by import r; by import r --base HEAD --rev HEAD^; is 0 by cat a
		land 'rm b'; r switch -c request HEAD^; commit 'echo new > c'; by import r; is 'a c' by ls; is 0 by cat a
		by import r --rev main; is 'a c' by ls; is 1 by cat a`,
	"a shallow history that is deepened": `commit 'echo 1 > a'; git clone -q --depth 1 file://$PWD/r job; by import job
		is 1 by run --dry-run -- git rev-list --count HEAD; by import r; is 2 by run --dry-run -- git rev-list --count HEAD`,
	"a tenant and the history": `by tenant set red; token=$(by tenant token red); red() { (export BRANCHYARD_TOKEN=$token; by "$@"); }
		red import r --no-history; commit 'echo 1 > a'; by import r; commit 'echo 2 > a'
		fails operator red import r --no-history; fails operator red import r --no-history --no-git
		red import r; is 2 by cat a; is commit by run --dry-run -- git cat-file -t $(r rev-parse HEAD^)`,
	"modes": `by import r; land 'chmod +x a; echo 1 > b; chmod 640 b'; commit 'echo 2 > a; chmod +x b'; by import r
		is '755 750 2 1' by run -- sh -c 'stat -c %a a b; cat a b'`,
	"rules": `rule NEWS append list lines; commit 'echo old > NEWS; seq 5 > list'; by import r
		land 'echo agent >> NEWS; sed -i s/1/x/ list'; commit 'echo person >> NEWS; sed -i s/5/y/ list'; by import r
		is 'old agent person' by cat NEWS; is 'x 2 3 4 y' by cat list
		(cd r; echo more >> NEWS; git commit -qa --amend --no-edit); fails conflict by import r; is 'old agent person' by cat NEWS`,
	"a rule with a check": `printf '[[merge]]\npath = "list"\nrule = "lines"\ncheck = "! grep x list || ! grep y list"\n' > policy; by policy set policy
		commit 'seq 5 > list'; by import r; land 'sed -i s/1/x/ list'; commit 'sed -i s/5/y/ list'; fails check_failed by import r
		is 'x 2 3 4 5' by cat list; commit 'sed -i s/y/z/ list'; by import r; is 'x 2 3 4 z' by cat list`,
	"deletions, renames and directories": `commit 'seq 50 > long; seq 100 150 > other'; by import r
		land 'rm a; echo 1 > b; mv long moved; echo 1 >> moved; rm other; mkdir dir; echo > dir/f; echo > file'
		for change in 'echo 1 > a' 'rm b' 'rm b; ln -s a b' 'rm long' 'mv long elsewhere' 'mv other kept' 'echo > dir' 'mkdir file; echo > file/f'; do
			r switch -q --detach main; commit "$change; echo > extra"; fails conflict by import r; is 'b dir/ file moved' by ls
		done`,
	"after a revert": `by import r; commit 'echo 1 > c'; by import r --id one; by revert one; by import r --id again; is 1 by cat c
		commit 'echo 1 > d; echo 1 > e'; by import r; land 'rm d'; by revert again; is 'a b e' by ls
		commit 'echo 1 > f'; by import r; is 'a b c e f' by ls`,
	"after a revert and a round trip": `by import r; commit 'echo 1 > c'; by import r --id one; by export --git r
		r switch -c feature branchyard; commit 'echo 1 > d'; by import r; by revert one; is 'a b d' by ls
		by import r --rev main; is 'a b c d' by ls`,
	"after a restore": `by import r; land 'echo 1 > a'; by export --git r; r merge --ff-only branchyard; land 'echo 2 > a'
		restore "$SECOND"; restore "$THIRD"; commit 'echo 1 > b'; by import r; by export --git r
		is '2 1' r show branchyard:a branchyard:b; r merge-base --is-ancestor main branchyard`,
	"an export that is newer than the backup": `by import r; by export --git r; by backup old; land 'echo 1 > a'; by export --git r; by down
		export BRANCHYARD_DIR=$SECOND; by up --sequencers 1 --stores 1 --gateways 1 --workers 1; by restore old
		fails 'newer than the backup' by export --git r; by import r --rev branchyard; is 1 by cat a`,
	"an amended export": `by import r; land 'echo 1 > c'; by export --git r; r switch branchyard; echo fixed > r/a
		GIT_COMMITTER_EMAIL=default@branchyard.invalid r commit -qa --amend --no-edit
		land 'echo 1 > b'; fails 'other files' by export --git r; fails --base by import r; is 0 by cat a
		by import r --base HEAD^; is 'fixed 1' eval 'by cat a; by cat b'`,
	"a filtered export": `by import r; land 'echo 1 > c'; by export --git r
		FILTER_BRANCH_SQUELCH_WARNING=1 r filter-branch --index-filter 'git rm -q --cached --ignore-unmatch c' -- --all
		land 'echo 1 > b'; fails 'other files' by export --git r`,
	"an export in another clone": `commit 'printf "*.bat eol=crlf\n*.png filter=lfs\n" > .gitattributes'; by import r
		land 'printf "a\r\n" > go.bat; echo x > a.png; ln -s a link; mkdir .GIT; echo > .GIT/f'; by export --git g
		git clone -q --depth 1 "file://$PWD/g" clone; land 'rm go.bat'; by export --git clone; git -C clone switch -c feature HEAD~
		echo 1 > clone/a; git -C clone commit -qam one; by import clone; is '.GIT/ .gitattributes a a.png b link' by ls; is 1 by cat a`,
	"a cherry-picked export": `by import r; land 'echo 1 > a'; land 'echo 1 > b'; by export --git r
		r cherry-pick branchyard; commit 'echo 1 > c'; by import r; is '1 1' eval 'by cat a; by cat c'`,
	"a reworded export": `land 'echo 1 > f'; by export --git g; git -C g commit -q --amend --no-edit --reset-author
		echo 2 > g/f; git -C g commit -qam two; by import g; is 2 by cat f`,
	"a run that claims to be an import": `by import r; commit 'echo 1 > c'
		by run -m "Git-Commit: $(r rev-parse HEAD)" -- touch d; by export --git r; is 1 r rev-list --count branchyard..main`,
	"submodules": `git init -q lib; git -C lib commit -q --allow-empty -m one; echo > lib/l; git -C lib add l; git -C lib commit -qm two
		r submodule add ../lib deps/lib; commit :; by import r; by import lib --prefix deps/lib; land 'echo 1 > a'
		link() { git -C "$1" ls-tree "$2" deps/lib; }
		same() { for out in r mirror; do by export --git $out; is "$(link r main | xargs)" link $out branchyard; done; }
		same; is a r diff --name-only main branchyard
		commit 'git -C deps/lib checkout -q HEAD~'; by import r --id bump; same
		by revert bump; by export --git r; is "$(link r main~ | xargs)" link r branchyard; by import r
		by export --git --squash squashed; is "$(link r main | xargs)" link squashed branchyard
		restore "$SECOND"; land 'echo 2 > a'; same
		commit 'git rm -qf deps/lib'; by import r; by export --git r; is deps/lib/l r ls-tree -r --name-only branchyard deps; r fsck --strict`,
	"line endings": `rule log.bat append
		commit 'printf "old\r\n" > old.txt; git add .; git commit -qm old; printf "*.bat text eol=crlf\n*.txt text=auto\n" > .gitattributes'; by import r
		land 'printf "a\r\n" > go.bat; printf "more\r\n" >> old.txt; seq 2000 | sed "s/$/\r/" > log.bat; mkdir d; echo "* text" > d/.gitattributes; printf "a\r\n" > d/-f'
		by export --git g; touch -d '1 hour ago' g/*; land 'printf "b\r\n" >> go.bat; printf "b\r\n" >> log.bat'; by export --git g
		is 'i/lf i/lf i/lf i/crlf' eval 'git -C g ls-files --eol d/-f go.bat log.bat old.txt | cut -d" " -f1'; is '' git -C g status --porcelain
		by export --git r; r switch -c feature branchyard; commit 'printf "c\r\n" >> go.bat; chmod +x log.bat'; by import r
		is 'a b c' by cat go.bat; by export --git r; r diff --exit-code feature branchyard`,
	"large file storage": `git lfs install --skip-repo; commit 'git lfs track "*.png"; echo one > a.png; echo one > b.png'; by import r
		land 'echo two > a.png'; by export --git g; is two cat g/a.png; touch -d '1 hour ago' g/*; land 'echo three > a.png'; by export --git g
		is three cat g/a.png; is '' git -C g status --porcelain
		is "$(echo three | git lfs pointer --file /dev/stdin 2>/dev/null | xargs)" git -C g show HEAD:a.png
		by export --git r; r switch -c feature branchyard; r lfs fsck; commit 'echo four > a.png'; by import r; by export --git r; r diff --exit-code feature branchyard`,
	"the caller's variables": `git init -q other; r worktree add ../tree; by import r
		env GIT_DIR=$PWD/other/.git GIT_WORK_TREE=$PWD/other GIT_INDEX_FILE=$PWD/index GIT_OBJECT_DIRECTORY=$PWD/other/.git/objects GIT_NAMESPACE=n \
			GIT_DEFAULT_HASH=sha256 GIT_CONFIG_PARAMETERS="'core.bare=true'" sh -ec 'by import r; by export --git g'
		is '0 sha1' eval 'cat g/a; git -C g rev-parse --show-object-format'; is '' git -C other for-each-ref; test ! -e index
		mkdir -p r/inner/.git; fails 'not a git repository' by export --git r/inner`,
	"the caller's settings": `mkdir -p hooks xdg/git; printf '#!/bin/sh\ntouch %s/hooked; exit 1\n' "$PWD" > hooks/reference-transaction; chmod +x hooks/*
		r config core.ignoreCase true; r config log.showSignature true; r config i18n.logOutputEncoding UTF-16; r config grep.patternType fixed
		r replace HEAD:a "$(echo replaced | r hash-object -w --stdin)"; cp hooks/* r/.git/hooks
		echo '* filter=shout' > xdg/git/attributes; git config --global filter.shout.smudge 'tr 0 O'; git config --global core.autocrlf true
		git config --global core.hooksPath "$PWD/hooks"; git config --global merge.verifySignatures true
		by import r; is 0 by cat a; land 'echo U > NOTES; echo l > notes'; by export --git r; by export --git g
		is 'NOTES a b notes' r ls-tree --name-only branchyard; is 0 cat g/a; test ! -e hooked
		is 'echo 0 > a; echo 0 > b' git -C g log -1 --format=%s HEAD~`,
	"a signed commit": `ssh-keygen -q -t ed25519 -N '' -f key; echo "a@example.com $(cat key.pub)" > signers
		r config gpg.format ssh; r config user.signingKey "$PWD/key"; r config gpg.ssh.allowedSignersFile "$PWD/signers"; r config log.showSignature true
		r commit -qS --amend -m Signed; by import r; by export --git g; is Signed git -C g log -1 --format=%s`,
	"a linked worktree": `commit 'echo secret > .gitignore'; by import r; by export --git r; r worktree add ../view branchyard
		land 'echo 1 > a'; by export --git r; is 1 cat view/a; is '' git -C view status --porcelain
		echo mine > view/a; land 'echo 2 > a'; fails overwritten by export --git r; is mine cat view/a; git -C view checkout a
		echo mine > view/secret; mkdir in; echo theirs > in/secret; by import in; fails overwritten by export --git r; is mine cat view/secret`,
	"a folder inside a repository": `commit 'printf ".env\nout/\n*.log\n" > .gitignore; mkdir app; echo > app/f; echo > app/kept.log; git add -f app/kept.log'
		mkdir r/app/out r/app/logs r/out; touch r/app/.env r/app/out/x r/app/logs/a.log r/app/new r/out/built
		by import r/app; is 'f kept.log new' by ls; by import r/out --prefix built; is built eval 'by ls built | xargs basename'
		by import r/app --no-git; by import r/app --delete; by cat .env`,
	"other clones": `commit 'echo 1 > a'; by import r; commit 'echo 2 > a'; git clone -q r second
		r switch -c one; commit 'echo 1 > c'; by import r; land 'echo 3 > a'
		echo 1 > second/b; git -C second commit -qam two; git clone -q --depth 1 "file://$PWD/second" shallow
		fails shallow by import shallow; by import second; is '3 1 1' eval 'by cat a; by cat b; by cat c'`,
	"tenants": `by tenant set ci; by tenant set docs --write-prefix docs; by import r; land 'rm b'
		commit 'echo 1 > a'; BRANCHYARD_TOKEN=$(by tenant token ci) by import r; is a by ls
		export BRANCHYARD_TOKEN=$(by tenant token docs)
		commit 'mkdir docs; echo 1 > docs/f'; by import r; commit 'echo 2 > docs/f'; by import r; is 2 by cat docs/f
		fails git-submodule by context put git-submodule/a "$(r rev-parse HEAD)"; fails git-import by context put "git-import/$(r rev-parse HEAD)/" '{}'`,
	"a revert in the first stored format": `old() { by import r --no-git --id $1 -m "Git-Commit: $(r rev-parse HEAD)"; by context put private/default/git-import "$(r rev-parse HEAD)"; }
		mv r/.git r.git; r() { git --git-dir=$PWD/r.git --work-tree=$PWD/r -C r "$@"; }; add() { echo 1 > r/$1; r add -A; r commit -qm $1; }
		old zero; add c; old one; add d; old two
		by revert one; is 'a b d' by ls; by revert two; is 'a b' by ls; by import r.git --id again; is 'a b c d' by ls
		by revert again; by revert zero; is '' by ls; by import r.git; is 'a b c d' by ls`,
	"a revert under a later import": `by import r; commit 'echo 1 > c'; r archive HEAD --prefix=files/ | tar x
		by import files --overwrite --id one -m "Git-Commit: $(r rev-parse HEAD)"; by context put private/default/git-import "$(r rev-parse HEAD)"
		commit 'echo 1 > d'; by import r; by revert one; is 'a b d' by ls; commit 'echo 1 > e'; by import r; is 'a b c d e' by ls`,
	"the first stored format": `r update-index --add --cacheinfo "160000,$(r rev-parse HEAD),lib"; mkdir r/lib; r commit -qm lib
		by import r --no-git -m "Git-Commit: $(r rev-parse HEAD)"; by context put private/default/git-import "$(r rev-parse HEAD)"
		land 'rm b'; by export --git r; is b r diff --name-only main branchyard; r merge-base --is-ancestor main branchyard
		commit 'echo 1 > a'; by import r; is 'a 1' eval 'by ls; by cat a'; by export --git --squash g; is 'a lib' git -C g ls-tree --name-only HEAD`,
}

func TestGitCases(t *testing.T) {
	t.Parallel()
	for name, script := range gitCases {
		t.Run(name, func(t *testing.T) { runGitCase(t, script) })
	}
}

func runGitCase(t *testing.T, script string) {
	c, tools := upSmall(t), t.TempDir()
	shell(t, t.TempDir(), fmt.Sprintf("ln -s %s %s/by; unset BRANCHYARD_ADDR BRANCHYARD_TOKEN; export PATH=%[2]s:$PATH BRANCHYARD_DIR=%s SECOND=%s THIRD=%s\n%s%s",
		program, tools, c.dir, newCluster(t).dir, newCluster(t).dir, gitPrelude, script))
}

// Pull requests that arrive together all land, once each, in a file that runs keep appending to.
func TestImportsMergeWithAppendsUnderWay(t *testing.T) {
	const requests = 4
	c, repo := upSmall(t), writeFiles(t, "NEWS", "old\n")
	c.setPolicy(agentRules)
	shell(t, repo, fmt.Sprintf(`git init -q -b main; git add .; git commit -qm base
		for n in $(seq %d); do git switch -qc pr$n main; echo "request $n" >> NEWS; git commit -qam $n; done`, requests))
	c.ok("import", repo, "--rev", "main")
	var imports sync.WaitGroup
	for n := range 2 * requests {
		imports.Go(func() {
			if got := c.try("import", repo, "--rev", fmt.Sprint("pr", n/2+1)); got.code != 0 {
				t.Errorf("request %d: %v", n/2+1, got)
			}
		})
	}
	done := make(chan struct{})
	go func() { imports.Wait(); close(done) }()
	operator, appends := c.client(nil), 0
	for running := true; running; appends++ {
		result, err := operator.Run(t.Context(), &api.RunSpec{Effects: []*api.Effect{{Kind: api.Effect_KIND_APPEND, Key: "NEWS", Value: []byte("agent\n")}}})
		if err != nil || result.Receipt.Outcome != api.Committed {
			t.Error(result, err)
		}
		select {
		case <-done:
			running = false
		default:
		}
	}
	news := c.ok("cat", "NEWS")
	for n := range requests {
		if count := strings.Count(news, fmt.Sprintln("request", n+1)); count != 1 {
			t.Errorf("request %d is there %d times", n+1, count)
		}
	}
	if count := strings.Count(news, "agent\n"); count != appends {
		t.Errorf("%d of %d appends are there", count, appends)
	}
	c.ok("verify")
}
