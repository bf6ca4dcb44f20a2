#!/usr/bin/env bash
# Nothing that a tenant commits should stop the operator's backups or other tenants' git, and the operator should be able to undo it.
# A tenant with default rights sends an import that sets the history's manifest to one byte of junk. Then every backup, every import of
# a repository and git in every tenant's runs fail. `revert`, `import --no-history` and `context delete` all leave it so.
# Breaks: O1; G1; G11, "--no-history removes it"; X1.
# Cause (read): gateway/importcontext.go, contextMutations, takes any value for the keys under access.GitHistory.
# cli/storedhistory, Manifest, then fails for backups and for planHistory even under --no-history, and a revert skips those keys.
# Repeats: 3 of 3. CONTROL=1 sets an ordinary context key instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
up
must git init repo; echo one >repo/code; commit repo one; must by import repo
tenant red
key=$HISTORY/manifest; [ -z "${CONTROL:-}" ] || key=notes
request=$(jq -cn --arg key "$key" '{header: {id: "junk", context: [{key: $key, value: ("x" | @base64)}]}, last: true}')
{ printf "\\0\\0\\0\\0\\$(printf %o ${#request})"; printf %s "$request"; } |
	curl -s --noproxy '*' -H "Authorization: Bearer $TOKEN" -H 'Content-Type: application/connect+json' --data-binary @- \
		"http://$GATEWAY/branchyard.v1.Branchyard/Import" | grep -aoE '"(outcome|code)":"[a-z_]+"' || exit 2
by revert junk; by context delete "$key"; by import repo --no-history
bad=
by backup saved || bad="backup fails;"
by run --dry-run -- git status --short || bad="$bad git fails in another tenant's runs"
[ -z "$bad" ] || fail "after the operator has tried every way to undo the tenant's import: $bad"
