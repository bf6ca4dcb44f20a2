package e2e

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
)

const hostPassword = "s3cret/word"

// startGitHost serves the repositories in a new folder over HTTP, and returns the folder and its URL with credentials.
func startGitHost(t *testing.T) (dir, url string) {
	dir = t.TempDir()
	backend := &cgi.Handler{
		Path: succeeds(exec.LookPath("git"))(t), Args: []string{"http-backend"}, Stderr: io.Discard, Logger: log.New(io.Discard, "", 0),
		Env: []string{"GIT_PROJECT_ROOT=" + dir, "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=mirror"},
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != hostPassword {
			w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		r.TransferEncoding = nil // CGI has no chunks, and git reads to the end
		backend.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return dir, strings.Replace(server.URL, "//", "//mirror:"+strings.ReplaceAll(hostPassword, "/", "%2F")+"@", 1)
}

// mirrorPrelude follows gitPrelude. The repository r is a person's clone of the host's, which is h.
const mirrorPrelude = `
export XDG_CACHE_HOME=$PWD/cache
h() { git -C "$HOST/h" "$@"; }
git init -q --bare "$HOST/h"; r remote add origin "$HOST/h"; r push -qu origin main
m() { by mirror "$URL/h" --once "$@"; }
push() { r pull -q --no-rebase --no-edit; commit "$1"; r push -q; }
offer() { h for-each-ref --sort=-committerdate --format='%(refname:short)' 'refs/heads/branchyard-*'; }
equal() { rm -rf w g; mkdir w; by export w; git clone -q "$HOST/h" g; diff -r -x .git g "w/${1:-}"; h fsck --strict; }
settle() { unmoved fails rewritten m; eval "by $(m | sed -n 's/.*run .branchyard \(.*\)..$/\1/p')"; m; }
unmoved() { was=$(h rev-parse main); "$@"; is "$was" h rev-parse main; }
outrun() { by retain 1; old=$(by head --json | grep -o '"version":[0-9]*' | cut -d: -f2); while by ls --at "$old" >/dev/null; do by counter add n 1; sleep 0.5; done; }
`

var mirrorCases = map[string]string{
	"a merge only where both sides moved": `unmoved m; push 'echo 1 > a'; unmoved m; equal
		by run -m Agent -- sh -c 'echo 1 > b'; m; push 'seq 9 > c'; m; is 0 h rev-list --count --merges main; is 4 h rev-list --count main
		head=$(by head | xargs); unmoved m --dir empty; is "$head" by head
		land 'sed -i s/1/x/ c'; push 'sed -i s/9/y/ c'; m; equal; is 1 h rev-list --count --merges main; is 'x y' eval 'by cat c | grep [xy]'
		h log -1 --format=%s | grep '^Merge commit'`,
	"a conflict": `m; land 'echo agent > a'; push 'echo person > a'; unmoved fails 'path a' m; fails 'echo person > a' m; is agent by cat a
		land 'echo 1 > b'; unmoved fails "$(offer)" m --dir empty; is 'agent 1' h show "$(offer):a" "$(offer):b"
		r fetch -q; r switch -q "$(offer)"; r merge main || commit 'echo both > a'; r push -q; land 'echo 2 > b'
		fails conflict m; is "$(r rev-parse HEAD)" h rev-parse "$(offer)"
		r push -q origin HEAD:main; m; equal; is 'both 2' h show main:a main:b`,
	"a failed check": `by tenant set default --required-check '! grep -q 1 a || ! grep -q 1 b'; m
		land 'echo 1 > a'; push 'echo 1 > b'; unmoved fails check_failed m; is 0 by cat b
		r pull -q --no-rebase --no-edit origin "$(offer)"; r push -q; unmoved fails 'Push a commit that mends it' m
		push 'echo 2 > b'; unmoved m; equal; is '1 2' h show main:a main:b`,
	"a revert": `m; push 'echo 1 > a'; id=$(m | sed -n 's/^imported.* //p'); by revert "$id"; m --dir empty; equal; is 0 by cat a
		h log -1 --format=%s | grep '^Revert'
		push 'echo 2 > a'; id=$(m | sed -n 's/^imported.* //p'); push 'echo 1 > b'; m; by revert "$id"; push 'echo 1 > c'; m; equal
		is '0 1 1' h show main:a main:b main:c`,
	"a revert that the log no longer has": `m; push 'echo 1 > a'; by revert "$(m | sed -n 's/^imported.* //p')"; outrun; m; equal; is 0 by cat a
		by retain 1000; push 'echo 2 > a'; by revert "$(m | sed -n 's/^imported.* //p')"; restore "$SECOND"; m; equal; is 0 by cat a`,
	"a forced push when the notes are out of order": `m; push 'echo 1 > a'; id=$(m | sed -n 's/^imported.* //p'); push 'echo secret > c'; m
		by revert "$id" --id undo; by revert undo; r reset -q --hard HEAD^; commit 'echo 1 > b'; r push -qf; unmoved fails rewritten m
		restore "$SECOND"; unmoved fails rewritten m; eval "by $(m | sed -n 's/.*run .branchyard \(.*\)..$/\1/p')"
		restore "$THIRD"; m; equal; is 'a b' by ls; is '' h log -S secret main`,
	"a forced push": `m; land 'echo 1 > b'; m; r push -qf origin main; m; equal; is 1 by cat b
		push 'echo secret > c'; m; land 'echo 2 > b'; r reset -q --hard HEAD^; commit 'echo 1 > a'; r push -qf
		unmoved fails rewritten m; is '' offer
		eval "by $(m | sed -n 's/.*run .branchyard \(.*\)..$/\1/p')"; m; equal; is 'a b' by ls; is '1 2' h show main:a main:b
		is '' h log -S secret main`,
	"a forced push from a stale clone": `m; stale=$(r rev-parse HEAD); land 'echo 1 > early'; m; push 'echo secret | tee c >> early'; m
		r reset -q --hard "$stale"; commit 'echo 1 > a'; r push -qf; settle; equal; is 'a b early' by ls; is '1 1' h show main:a main:early`,
	"copies of a run's commit": `push 'echo secret > c'; m; land 'echo 1 > old'; m; r pull -q; land 'mv old new'
		r rebase -q --onto HEAD~2 HEAD~; r push -qf; settle; equal; is 'a b new' by ls
		push 'echo 1 > a'; m; land 'echo 1 > old'; m; r pull -q; land 'rm old'
		r commit -q --amend -m Reworded -m "$(r log -1 --format=%b)"; r push -qf; m; equal; is 'a b new' by ls`,
	"a forced push that drops a person's import": `m; push 'echo secret > c'; by import r; m
		for file in d e; do r reset -q --hard HEAD^; commit "echo secret > $file"; r push -qf; settle; equal; is "a b $file" by ls; done`,
	"a dropped commit that comes back": `m; push 'echo 1 > c'; m; dropped=$(r rev-parse HEAD); r reset -q --hard HEAD^; commit 'echo 1 > d'; r push -qf
		settle; r merge -q --no-edit "$dropped"; r push -q; unmoved m; equal; is 'a b c d' by ls`,
	"a revert of a person's import": `m; push 'echo 1 > c'; by import r --id plain; m; by revert plain; push 'echo 1 > d'; m; equal; is 'a b d' by ls`,
	"a queued run after a restore": `m; by run --queue --id q -- sh -c 'branchyard message receive go --wait 5m >> a'; by backup old
		by message send go now; by run --id q -- true; m; by down
		export BRANCHYARD_DIR=$SECOND; by up --sequencers 1 --stores 1 --gateways 1 --workers 1; by restore old; unmoved fails '(run q)' m
		by message send go now; by run --id q -- true; unmoved fails '(run q)' m`,
	"a restore inside a squash": `m; land 'echo 1 > old; echo 1 > a'; by backup old; land 'mv old new; echo 0 > a'; m --squash-above 1; by down
		export BRANCHYARD_DIR=$SECOND; by up --sequencers 1 --stores 1 --gateways 1 --workers 1; by restore old
		land 'echo 1 > b'; m; equal; is 'a b new' by ls; is '0 1' h show main:a main:b`,
	"a deleted branch": `m; land 'echo 1 > a'; h update-ref -d refs/heads/main; fails rewritten m; is '' h branch
		r push -q origin main; m; equal; is 1 by cat a`,
	"what git adds to files": `commit 'printf "*.txt text\n*.bin filter=lfs\n" > .gitattributes; mkdir lib'
		r update-index --add --cacheinfo "160000,$(r rev-parse HEAD),lib"; r commit -qm Submodule; r push -q
		m() { by mirror "file://$HOST/h" --once --prefix p "$@"; }; unmoved m
		land 'printf "1\r\n" > p/dos.txt; echo large > p/f.bin'; m; is 2 h cat-file -s main:dos.txt; h show main:f.bin | grep ^oid
		is large eval 'cat "$HOST"/h/lfs/objects/*/*/*'; push 'echo 1 > a'; unmoved m; is commit h ls-tree '--format=%(objecttype)' main lib
		land 'echo 2 > p/a'; m --squash-above 0; is a h diff --name-only main^ main
		by context delete git-submodule/p/lib; m; is '' h ls-tree main lib`,
	"attributes that go": `URL=file://$HOST; push 'printf "*.txt text\n*.bin filter=lfs\n" > .gitattributes'; m
		land 'for d in one two three; do mkdir $d; printf "1\r\n" > $d/f.txt; echo large > $d/f.bin; done'; m
		sizes() { for path; do h cat-file -s "main:$path"; done; }; off='echo "* -text -filter" >'
		push "$off one/.gitattributes"; m; is '3 6 2 126' sizes one/f.txt one/f.bin two/f.txt two/f.bin
		land "$off two/.gitattributes"; m --squash-above 0; is '3 6 2 126' sizes two/f.txt two/f.bin three/f.txt three/f.bin
		land 'echo large > f.bin'; m; push 'mv f.bin plain'; m; is 6 sizes plain
		land 'echo "*.txt filter=lfs" > .gitattributes'; m; is '126 6' sizes three/f.txt three/f.bin
		push 'rm .gitattributes'; m --squash-above 0; equal; unmoved m --dir empty
		push 'echo 2 > three/f.txt; echo "* text" > .gitattributes'; unmoved m; equal`,
	"attributes that go from an export": `by tenant set red --read-prefix p --write-prefix p; token=$(by tenant token red)
		land 'mkdir p; echo "* text" > p/.gitattributes; printf "1\r\n" > p/f'
		by run --dry-run --id plain -- rm p/.gitattributes; by export --git g --run plain; is '2 3' eval 'for c in ^ ""; do git -C g cat-file -s run/plain$c:p/f; done'
		by export --git g; land 'rm p/.gitattributes'; by export --git g; by cat p/f | cmp - g/p/f
		(export BRANCHYARD_TOKEN=$token; by export --git red); by cat p/f | cmp - red/p/f`,
	"a restore under the same name": `by down; cp -a "$BRANCHYARD_DIR/data" new; by up; m; by backup old; land 'echo 1 > a'; m; by down
		rm -r "$BRANCHYARD_DIR/data"; mv new "$BRANCHYARD_DIR/data"; by up; by restore old; by counter add n 1; outrun
		m; equal; is 1 by cat a; land 'echo 2 > a'; m; land 'echo 3 > a'; outrun; m; equal; is 3 by cat a`,
	"an empty host": `h branch -m other; fails 'no branch' m; h update-ref -d refs/heads/other; h symbolic-ref HEAD refs/heads/main
		m; land 'echo 1 > a'; land 'echo 1 > b'; m; equal; is 2 h rev-list --count main`,
	"squashing": `commit 'for n in $(seq 99); do echo $n > f$n; done'; r push -q; m
		land 'echo 1 > a; rm f1; chmod +x f2'; land 'mv f3 moved'; m --squash-above 1; equal; is 3 h rev-list --count main
		is 100755 h ls-tree '--format=%(objectmode)' main f2
		land 'echo 2 > a'; push 'echo 1 > b'; m --squash-above 0; equal; is 5 h rev-list --count main`,
	"two repositories": `by tenant set one --read-prefix c/one --write-prefix c/one; one=$(by tenant token one)
		git init -q --bare "$HOST/two"; git init -q s; (cd s; echo 0 > hidden; git add .; git commit -qm Hidden; git push -q "$HOST/two" main)
		m1() { (export BRANCHYARD_TOKEN=$one; m --prefix c/one "$@"); }; m2() { by mirror "$URL/two" --once --prefix c/one-hidden; }
		fails 'all of' m --tenant one; fails 'no tenant' m --tenant none; m1; m2
		by run -m Hidden --id hidden -- sh -c 'echo 1 > c/one-hidden/hidden'; by run -m Own -- sh -c 'echo 1 > c/one/a'
		push 'echo 1 > b'; m1; m2; by run -m 'Hidden too' --id hidden-too -- sh -c 'echo 2 | tee c/one/a c/one-hidden/hidden'
		m --prefix c/one; by run -m 'Hidden again' -- sh -c 'echo 3 > c/one/a; echo > hidden'; m1; m2; unmoved m1 --dir empty; equal c/one; is 2 git -C "$HOST/two" show main:hidden
		is '' eval 'h log -p --format=raw main | grep -i hidden || true'; is 6 h rev-list --count main; is 3 git -C "$HOST/two" rev-list --count main
		unmoved fails unrelated m; unmoved fails rewritten m --prefix c/one-hidden; is '' offer`,
	"an export of a prefix": `by import r --prefix p; by run -m Hidden -- sh -c 'echo 1 > hidden'; land 'echo 1 > p/a; ln -s a p/link'
		by export --git r --prefix p; is 'a link' r diff --name-only main branchyard; r merge-base --is-ancestor main branchyard
		land 'echo 2 > hidden'; by export --git r --prefix p --squash; is 3 r rev-list --count branchyard
		fails 'same --prefix' by export --git r; by export --git g --prefix none --squash; is '' git -C g branch
		r switch -c next branchyard; commit 'echo 2 >> a'; by import r --prefix p; is '1 2' by cat p/a
		by run --dry-run --id fix -- sh -c 'echo 1 >> p/b'; by export --git r --prefix p --run fix; is b r diff --name-only run/fix^ run/fix
		by import r --prefix p --rev run/fix; fails already by apply fix
		by run --dry-run --id wide -- sh -c 'echo 3 | tee p/b hidden'; fails outside by export --git r --prefix p --run wide
		by export --git r --prefix p; outrun; by run -m Later -- sh -c 'echo 3 > p/a'; by export --git r --prefix p; is 3 r show branchyard:a
		is '' eval 'r log -p --all --format=raw | grep -i hidden || true'`,
	"a history that is no longer kept": `m --prefix p; outrun; unmoved m --prefix p --dir empty
		by retain 1000; by run -m Kept -- sh -c 'echo 1 > p/a'; m --prefix p; is Kept h log -1 --format=%s
		land 'echo 2 > p/a'; outrun; push 'echo 1 > b'; m --prefix p; equal p; is '2 1' h show main:a main:b`,
	"a restore": `m; push 'echo 1 > a'; m; land 'echo 1 > b'; by backup old; land 'echo 1 > c'; m; push 'echo 2 > a'; by down
		export BRANCHYARD_DIR=$SECOND; by up --sequencers 1 --stores 1 --gateways 1 --workers 1; by restore old
		land 'echo 1 > d'; m; equal; is '2 1 1 1' h show main:a main:b main:c main:d
		restore "$THIRD"; unmoved m; by run -m Later -- sh -c 'echo 2 > d'; m; equal; is Later h log -1 --format=%s`,
	"credentials": `m > said; land 'echo 1 > a'; push 'echo 1 > b'; m --json >> said
		printf '#!/bin/sh\necho "no: s3cret/word"; exit 1' > refuse; install -D refuse "$HOST/h/hooks/pre-receive"; land 'echo 2 > a'
		for url in "$URL/h" "$URL/none" "$(echo "$URL" | sed s,%2F,/,)/h" "$(echo "$URL" | sed s,mirror:,,)/h" "$(echo "$URL" | sed s,word,x,)/h"; do
			if by mirror "$url" --once >> said 2>&1; then exit 1; fi
		done
		grep 'hook declined' said; h log -p --format=raw main >> said; by log --json >> said; by runs --json >> said
		is '' eval 'grep -rl s3cret said cache "$BRANCHYARD_DIR" || true'; fails 'neither empty' m --dir r; fails 'no branch' m --branch a..b`,
}

func TestMirrorCases(t *testing.T) {
	t.Parallel()
	for name, script := range mirrorCases {
		t.Run(name, func(t *testing.T) {
			dir, url := startGitHost(t)
			runGitCase(t, fmt.Sprintf("HOST=%s URL=%s\n%s%s", dir, url, mirrorPrelude, script))
		})
	}
}
