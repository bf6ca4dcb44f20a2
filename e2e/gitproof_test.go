package e2e

import "testing"

// proofPrelude follows gitPrelude.
const proofPrelude = `
as() { (BRANCHYARD_TOKEN=$(by tenant token "$1"); export BRANCHYARD_TOKEN; shift; by "$@"); }
review() { id=$1 script=$2; shift 2; by run --dry-run --id "$id" "$@" -- sh -ec "$script"; by export --git r --run "$id"; }
by import r; by export --git r
`

// In these, an import has to know what the workspace has of its revision.
var proofCases = map[string]string{
	"a revision that the export never joined": `git clone -q --no-local -b branchyard r dev; dev() { git -C dev "$@"; }
		seq 20 > dev/list; dev add .; dev commit -qm List; by import dev; by export --git r; dev pull -q --no-rebase --no-edit
		echo leaked > dev/password; sed -i 's/^2$/two/; s/^19$/mine/' dev/list; dev add .; dev commit -qm Fix; by import dev
		land 'rm password; sed -i "s/two/2/; s/mine/agent/" list'; by export --git r; dev pull -q --no-rebase --no-edit -X theirs
		echo 1 > dev/a; dev commit -qam More; by import dev; is 'a b list' by ls; is 1 by cat a; is agent eval 'by cat list | grep "[a-z]"'
		echo mine > dev/b; dev commit -qam Mine; by import dev; land 'echo agent > b'; by export --git r
		dev pull -q --no-rebase --no-edit -X ours; fails conflict by import dev; echo both > dev/b; dev commit -qam Both; by import dev; is both by cat b`,
	"shallow clones": `r switch -c feature branchyard; commit 'echo 1 > c'; by import r; commit 'rm c; echo 1 > a'
		r switch -c landing branchyard; r merge --no-ff --no-edit feature; git clone -q --depth 2 "file://$PWD/r" ci
		fails unshallow by import ci; git -C ci fetch -q --unshallow; by import ci; is 'a b' by ls
		git init -q s; (cd s; echo > gone; git add .; git commit -qm One); git clone -q s stale; (cd s; git mv gone kept; git commit -qm Two)
		git clone -q --depth 1 "file://$PWD/s" job; by import job --prefix s; (cd stale; echo > new; git add .; git commit -qm New)
		fails 'git fetch' by import stale --prefix s; git -C stale fetch -q; by import stale --prefix s; is 's/kept s/new' eval 'by ls s | xargs -n1 basename | sed s,^,s/,'`,
	"two importers": `by tenant set web --write-prefix web; by tenant set ci; r switch -c feature branchyard
		commit 'mkdir web; echo > web/probe; echo > web/page'; as web import r; land 'rm web/page'
		commit 'rm web/probe; echo 1 > a'; as ci import r; is 'a b' by ls; is 1 by cat a`,
	"a pick": `commit 'echo 1 > c'; commit 'echo 1 > d'; by import r --base HEAD^; is 'a b d' by ls
		by export --git r; is 2 r rev-list --count branchyard..main; land 'rm d'
		commit 'echo 1 > e'; by import r; is 'a b c e' by ls`,
	"a review on a squashed export": `land 'echo leaked > password; seq 20 > list'; review fix 'echo fix > a'; land 'rm password; echo rival > a; sed -i s/^2$/two/ list'
		by export --git r --squash; r switch -c merged run/fix; r merge -X ours --no-edit branchyard
		r switch -c amended run/fix^; echo more >> r/password; r commit -qa --amend --no-edit; r rebase -X ours branchyard; fails 'copies version 2' by import r
		r switch run/fix; r rebase -X theirs branchyard
		for branch in run/fix merged; do by import r --rev $branch --id $(basename $branch)-landed
			is 'a b list fix two' eval 'by ls; by cat a; by cat list | grep "[a-z]"'; by revert $(basename $branch)-landed; done`,
	"a review of a run that was applied": `review fix 'echo fixed > a; echo leaked > password'; by apply fix; land 'rm password'; by export --git r
		r switch run/fix; r merge --no-edit branchyard; fails already_done by import r; by tenant set ci; fails already_done as ci import r
		commit 'rm password; echo more >> a'; by import r; is 'a b fixed more' eval 'by ls; by cat a'
		review again 'echo fixed > b'; by apply again; land 'echo rival > b'; by export --git r
		r switch run/again; r merge -X ours --no-edit branchyard; fails already_done by import r`,
	"a review with other effects": `by tenant set red --dry-runs-only --required-check 'test ! -e bad'; by tenant set ci
		review fix 'echo 1 > a; branchyard counter add fixes 1; branchyard context put ticket closed; branchyard message send deploy now' --tenant red
		fails 'apply that run first' as ci import r --rev run/fix; by import r --rev run/fix --id landed; fails already by apply fix
		is '1 1 closed now' eval 'by cat a; by counter get fixes; by context get ticket; echo; by message receive red/deploy'
		by import r --rev run/fix --id landed --json | grep '"repeated":true'; by receipt landed --json | grep '"tenant":"red"'
		review late 'echo 1 > b; branchyard context put ticket open'; by context put ticket other; fails 'no longer fits' by import r --rev run/late
		review bad 'echo > bad' --tenant red; fails check_failed by import r --rev run/bad
		by message send inbox one; review took 'branchyard message receive inbox > b'; fails mailbox by import r --rev run/took; is 'a b 0' eval 'by ls; by cat b'`,
	"a review beside people's commits": `by tenant set web; by tenant set red --required-check true; land 'seq 30 > list'; by export --git r; r merge --ff-only branchyard
		review one 'sed -i s/^2$/two/ list' --tenant web; commit 'sed -i s/^25$/person/ list'; r merge --no-edit run/one; by import r --id same
		review two 'echo 1 > c' --tenant web; r merge --squash run/two; echo person > r/b; r commit -qa --no-edit; by import r --id squashed
		review three 'echo 1 > d' --tenant web; r merge --no-edit run/three; by import r --id alone
		by revert --all-of web --since 1; is 'a b c list person two person' eval 'by ls; by cat b; by cat list | grep "[a-z]"'; fails already by apply one
		review four 'echo 1 > e' --tenant red; commit 'echo person > a'; r merge --no-edit run/four; fails 'in steps' by import r
		by import r --rev HEAD^; by import r --id checked; by receipt checked --json | grep '"tenant":"red"'; is 'person 1' eval 'by cat a; by cat e'`,
	"a review that was rejected": `land 'seq 30 > list'; by export --git r; r merge --ff-only branchyard
		propose() { by export --git r; r merge --no-edit branchyard; review "$1" "sed -i s/^$2\$/run/ list; branchyard counter add n 1"; }
		reject() { propose "$1" "$2"; r merge --no-ff --no-edit "run/$1"; r revert --no-edit -m 1 HEAD; commit "sed -i s/^$3\$/person/ list"; by import r; }
		reject far 2 25; reject near 5 6; reject same 9 9
		propose lost 12; commit 'sed -i s/^12$/person/ list'; r merge -X ours --no-edit run/lost; by import r; is 0 by counter get n
		propose mended 15; r merge --no-edit run/mended; commit 'sed -i s/^run$/mended/ list'; by import r; is 1 by counter get n`,
	"an unrelated repository": `git init -q long; (cd long; echo > gone; git add .; git commit -qm One); git clone -q long stale
		(cd long; git mv gone kept; for n in $(seq 256); do git commit -q --allow-empty -m "$n"; done); by import long --prefix s
		fails 'git fetch' by import stale --prefix s; by import r --prefix s; is 'a b kept' eval 'by ls s | xargs -n1 basename'`,
	"a reverted run that is picked again": `land 'echo 1 > c'; by export --git r; r merge --ff-only branchyard; run=$(r rev-parse HEAD)
		r revert --no-edit HEAD; by import r; by export --git r; r merge --ff-only branchyard
		r cherry-pick "$run"; by import r; is 'a b c' by ls`,
	"a renamed review": `review new 'seq 30 > seven; branchyard counter add n 1'; r merge --no-edit run/new; commit 'mv seven eight'; by import r
		is 1 by counter get n; fails already by apply new; is 'a b eight' by ls
		review old 'seq 50 90 > nine'; by apply old; r switch run/old; commit 'mv nine ten'; fails already_done by import r`,
	"a rejected review and a similar file": `review no 'seq 30 > seven; branchyard counter add n 1'; r merge --no-edit run/no; r revert --no-edit HEAD
		commit 'seq 31 > eight'; by import r; is 0 by counter get n
		review gone 'seq 100 130 > nine; branchyard counter add n 1'; r merge --no-edit run/gone; commit 'rm nine'; commit 'seq 100 131 > ten'
		review late 'seq 200 230 > c; branchyard counter add n 1'; r merge --no-edit run/late; commit 'seq 200 231 > d'; r revert --no-edit run/late
		by import r; is 0 by counter get n`,
	"a review that is moved in two commits": `review one 'seq 30 > c; branchyard counter add n 1'; r merge --no-ff --no-edit run/one
		commit 'cp c d; echo edited >> d'; commit 'rm c'; by import r; is 1 by counter get n; fails already by apply one
		review two 'seq 50 90 > e; branchyard counter add n 1'; r merge --no-edit run/two
		commit 'rm e'; commit 'seq 50 90 > f'; by import r; is 2 by counter get n; is 'a b d f' by ls`,
	"a review whose revert is reverted": `review fix 'seq 30 > seven; branchyard counter add n 1'; r merge --no-edit run/fix
		for n in 0 1 1 1; do r revert --no-edit HEAD; by import r; is $n by counter get n; done
		is 'a b seven' by ls; fails already by apply fix`,
	"an export that was purged": `land 'echo s > secret; echo 1 > b'; by export --git r; r merge --ff-only branchyard
		FILTER_BRANCH_SQUELCH_WARNING=1 r filter-branch --index-filter 'git rm -q --cached --ignore-unmatch secret' main
		fails 'other files' by import r; land 'rm secret; echo 1 > c'; by import r --base HEAD^
		commit 'echo 1 > a'; by import r; is 'a b c 1 1' eval 'by ls; by cat a; by cat b'`,
	"a review whose files change nothing": `review fix 'echo > c; echo > d'; by apply fix; r switch run/fix; commit 'rm c'; fails already_done by import r
		review same 'rm a; branchyard counter add n 1'; land 'rm a'; by import r --rev run/same; is 1 by counter get n
		review no 'rm b; branchyard counter add n 1'; r switch run/no; r revert --no-edit HEAD; by import r; is 1 by counter get n`,
	"a review of a run that is forgotten": `review paid 'echo 7 > bill'; review open 'echo 1 > a'; by apply paid; land 'rm bill'; restore "$SECOND"
		fails forgotten by import r --rev run/paid; by import r --rev run/open --accept-lost-runs; is 'a b 1' eval 'by ls; by cat a'`,
	"a review of two versions": `by run --id both -- sh -ec 'git worktree add -q side; echo 1 > side/a; echo 2 > a' || true
		fails 'no one commit' by export --git r --run both`,
	"a used id": `commit 'echo 1 > a'; by import r --id pr --json | grep '"repeated":false'; commit 'echo 1 > b'
		by import r --id pr 2>&1 | grep 'nothing was imported now'; is 0 by cat b; by run --dry-run -- sh -c "! git cat-file -e $(r rev-parse HEAD)"`,
	"what a check writes and sees": `commit 'printf "old\r\n" > old.txt; git add .; git commit -qm Old; printf "*.png filter=lfs\nnew.txt text\n" > .gitattributes'
		by tenant set docs --required-check 'git log -1 --format="%an %(trailers:key=Signed-off-by)" | grep "^Ann .*Ann" && echo drawn > a.png'
		fails check_failed by import r --tenant docs; r commit -q --amend --no-edit --author 'Ann <ann@example.com>' --trailer 'Signed-off-by: Ann <ann@example.com>'
		by import r --tenant docs; is .gitattributes by run --dry-run -- git show --format= --name-only "$(r rev-parse HEAD)"
		by export --git r; r show branchyard:a.png | grep ^oid; r log -1 '--format=%(trailers:key=Signed-off-by)' branchyard | grep Ann`,
	"a tenant that is barred meanwhile": `by tenant set red --required-check 'echo checking'; holder=$(by branch open --reserve a); by branch exec "$holder" -- cat a
		commit 'echo 1 > a'; by import r --id request --tenant red & until by logs request | grep checking; do kill -0 $!; sleep 0.1; done
		by tenant set red --dry-runs-only; by branch close "$holder"; wait $! || true; by receipt request | grep 'only make dry runs'; is 0 by cat a`,
}

func TestImportsProveWhatTheyLand(t *testing.T) {
	t.Parallel()
	for name, script := range proofCases {
		t.Run(name, func(t *testing.T) { runGitCase(t, proofPrelude+script) })
	}
}
