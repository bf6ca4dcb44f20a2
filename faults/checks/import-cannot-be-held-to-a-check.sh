#!/bin/bash
# A person renames a function while an agent adds a use of the old name. Each change passes the tenant's required check, and the two
# together do not. So the person's import is turned back, and lands once it mends the new use too.
# Promised by: docs/api.md, an import as a tenant passes its required check on the merged tree.
# The import is the operator's, with --tenant. In the case "token" it is the tenant's own, into a folder that is all that it may write.
# Other cases: token
. "$(dirname "$0")/../lib.sh"
up
dir=. prefix=()
importing() { by import repo --tenant red "$@"; }
must by tenant set red
if [ "${CASE:-}" = token ]; then
	dir=site prefix=(--write-prefix site)
	token=$(by tenant token red)
	importing() { BRANCHYARD_TOKEN=$token by import repo --prefix site "$@"; }
fi
must by tenant set red "${prefix[@]}" --required-check "cd $dir"' && for f in *.use; do sh -e "$f" || exit 1; done'
must git init repo
echo 'greet() { echo hello; }' >repo/lib.sh; echo '. ./lib.sh; greet' >repo/a.use
echo '*.out' >repo/.gitignore; echo tracked >repo/kept.out; must git -C repo add -f kept.out
commit repo start
importing >said 2>&1 || fail "a sound import did not land: $(cat said)"
[ "$(by cat "$dir/kept.out")" = tracked ] || fail "a tracked file that git would ignore is missing"
[ -n "${CASE:-}" ] || by run --dry-run -- git log 2>&1 | grep -q start || fail "the history did not come with the import"

must by run --tenant red -- cp "$dir/a.use" "$dir/b.use"
sed -i s/greet/welcome/ repo/lib.sh repo/a.use; commit repo 'Rename greet'
importing >said 2>&1 && fail "the import broke the trunk"
grep -q check_failed said || fail "the check did not turn the import back: $(cat said)"
by cat "$dir/lib.sh" | grep -q greet || fail "part of the import has landed"

must by run --tenant red -- rm "$dir/b.use"
importing >said 2>&1 || fail "the import did not land once it fitted: $(cat said)"
by cat "$dir/lib.sh" | grep -q welcome || fail "the rename is missing"
must by verify
echo ok
