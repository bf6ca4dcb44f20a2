package e2e

import (
	"fmt"
	"testing"
)

// forgeCases are about changes on their way to and from a git host. Each starts with gitPrelude.
var forgeCases = map[string]string{
	"authors": `by import r
		who() { by export --git r > /dev/null; r log -1 --format='%an <%ae> %cn' branchyard; }
		land 'echo 1 > a; git commit -qam One --author "Zoë Ng <zoe@example.com>"; test "$(git log -1 --format=%an)" = "Zoë Ng"'
		is 'Zoë Ng <zoe@example.com> default' who
		is 'Zoë Ng zoe@example.com default' by run -- git log --author=zoe --format='%an %ae %cn'
		land 'echo 2 > a; git commit -qam Two'; is 'default <default@branchyard.invalid> default' who
		land 'echo 3 > a; git commit -qam Three --author "A <a@b>"; git reset -q HEAD~1'; is 'default <default@branchyard.invalid> default' who
		by run --dry-run --id kept -- sh -ec 'git config --global user.name Al; git config --global user.email al@b
			echo 4 > a; git commit -qam Four; echo 4 > b; GIT_AUTHOR_NAME=Bo git commit -qam Five'
		by apply kept --check 'sh -c "git log -1 --format=%an | grep -qx Al"'; is 'Al <al@b> default' who
		is 'Co-authored-by: Bo <al@b>' eval 'r log -1 --format=%B branchyard | grep ^Co-'
		fails 'not of the form' by run -- python3 -c 'import branchyard; branchyard.Branch()._call("author", "a <b> 1 +0000\ndata <c>")'
		r fsck --strict; r merge -q --ff-only branchyard; commit 'echo 5 > a'; by import r; is 5 by cat a`,

	"a patch of any files applies": `commit 'printf "a\0b" | tee old changed link; head -c 9000000 /dev/zero | tr "\0" x | tee large NEWS'
		rule NEWS append; by import r
		edit='rm old link; ln -s a link; printf "\0c" >> changed; chmod +x changed; : > empty; echo 1 > a; echo more | tee -a large NEWS
			for size in 1 2 3 4 40 41 42 43 44 45 46 47 48 5000 9000000; do { printf "\0"; head -c $size /dev/urandom; } > "new $size"; done'
		by run --dry-run --id kept -- sh -ec "$edit"; by diff kept > kept.patch; by apply kept --id landed; by diff landed > landed.patch
		by export --git r
		for patch in kept.patch landed.patch; do
			r apply --index ../$patch; r diff --exit-code --stat branchyard; r apply --index -R ../$patch; r diff --exit-code --stat main
		done
		by diff landed --binary=false | grep -qx 'Binary files a/changed and b/changed differ'`,

	"a branch for review": `commit 'echo "*.txt text" > .gitattributes'; by import r; land 'echo 1 > a'; by export --git r; land 'echo 2 > a'
		by run --dry-run --id pr -- sh -ec 'rm b; mkdir b; printf "\0" > b/logo; printf "x\r\n" > c.txt; branchyard counter add n 1
			git add -A; git commit -qm Review -m "Branchyard-Hash: 00" --author "Al <al@b>"'
		land 'echo 3 > a'; trunk=$(r rev-parse branchyard)
		by export --git r --run pr; is $trunk r rev-parse branchyard; is 'Al Review' r log -1 --format='%an %s' run/pr
		is 'D b A b/logo A c.txt' r diff --name-status run/pr~1 run/pr; is 2 r cat-file -s run/pr:c.txt; is 2 r show run/pr:a
		by export --git r; is $(r rev-parse branchyard~1) r rev-parse run/pr~1
		by export --git r --run pr --branch later; is $(r rev-parse run/pr) r rev-parse later
		by export --git r --run pr | grep -q 'added 0 commits'; fails 'has other commits' by export --git r --run pr --branch main
		by export --git fresh --run pr --squash; is 2 git -C fresh rev-list --count run/pr; is '2 x' cat fresh/a fresh/c.txt
		by import r --rev run/pr --id merged; is '3 x' eval 'by cat a; by cat c.txt'; r fsck --strict
		fails 'landed as version' by export --git r --run merged; fails 'need --git' by export out --run pr
		by run --dry-run --id none -- branchyard counter add n 1; fails 'no change to a file' by export --git r --run none`,

	"merging lines": `commit 'seq 20 | tee text near locked checked; echo "locked -merge" > .gitattributes'; by import r
		land 'sed -i 1s/1/agent/ text near locked checked'
		printf '[[merge]]\npath = "checked"\nrule = "lines"\ncheck = "false"\n' > policy; by policy set policy
		try() { r switch -qC pr main; commit "$1"; by import r --merge-lines; }
		fails near try 'sed -i 2s/2/human/ near'; fails locked try 'echo human >> locked'
		if try 'echo human >> checked'; then exit 1; fi
		r switch -qC pr main; commit 'echo human >> text'; fails text by import r
		by import r --merge-lines; is 'agent human' eval 'by cat text | grep "[a-z]"'
		merged() { by export --git r > /dev/null; r log -1 --format=%B branchyard | sed -n 's/^Merged-With: //p'; }
		is 'version 2 by default' merged
		land 'sed -i 9s/9/al/ text; git commit -qam Nine --author "Al <al@b>"'
		commit 'echo again >> text'; by import r --merge-lines; is 'version 5 by Al <al@b>' merged
		commit 'echo alone > new'; by import r; is '' merged`,

	"a partial clone": `commit 'mkdir far; for i in $(seq 30); do echo $i > far/$i; done'; r config uploadpack.allowFilter true
		git clone -q --filter=blob:none --sparse "file://$PWD/r" partial
		packs() { ls partial/.git/objects/pack/*.pack | wc -l; }
		once() { before=$(packs); by import partial --rev origin/main; is $((before + 1)) packs; }
		once; is 30 by cat far/30
		commit 'for i in $(seq 30); do echo more >> far/$i; done'; git -C partial fetch -q; once; is '30 more' by cat far/30`,

	"safe.directory from the environment": `real=$(command -v git); mkdir bin
		printf '#!/bin/sh\nGIT_TEST_ASSUME_DIFFERENT_OWNER=1 exec %s "$@"\n' $real > bin/git; chmod +x bin/git; PATH=$PWD/bin:$PATH
		fails 'dubious ownership' by import r
		GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=safe.directory GIT_CONFIG_VALUE_0=$PWD/r by import r; is 'a b' by ls`,
}

func TestForgeCases(t *testing.T) {
	t.Parallel()
	for name, script := range forgeCases {
		t.Run(name, func(t *testing.T) {
			c, tools := upSmall(t), t.TempDir()
			const setUp = "ln -s %s %s/by; unset BRANCHYARD_ADDR BRANCHYARD_TOKEN; export PATH=%[2]s:$PATH BRANCHYARD_DIR=%s\n"
			shell(t, t.TempDir(), fmt.Sprintf(setUp, program, tools, c.dir)+gitPrelude+script)
		})
	}
}
