#!/usr/bin/env bash
# An agent copies the tracked files with `git checkout-index -a --prefix=DIR/` (git's own recipe for an export, and what pre-commit scripts use),
# and writes a manifest from the copy. Another run adds a file meanwhile. The agent should conflict, as it does with `git archive`.
# It commits a manifest that lacks the file.
# Breaks: promise 2, "every committed branch's reads were still current at its commit point".
# Cause (read): gitshim/traits.go gives checkout-index `reach: everything`, which "shows no names", so words.go, `request`, sets ListsNames false
# and no listing is recorded, though -a writes out every name of the index.
# Repeats: 3 of 3. CONTROL=1 makes the copy with `git archive`.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo a > src/a.c; echo src/a.c > MANIFEST'
copy='git checkout-index -a --prefix=/tmp/copy/'; [ -z "${CONTROL:-}" ] || copy='git archive HEAD | tar -xC /tmp/copy'
id=$(by branch open --timeout 2m) || exit 2
must by branch exec "$id" -- sh -ec "echo b > src/b.c; git add src/b.c; git commit -qm b; mkdir /tmp/copy; $copy; (cd /tmp/copy; ls src/*) > MANIFEST" </dev/null
land 'echo c > src/c.c'
by branch commit "$id" || { echo "the commit was turned back"; exit 0; }
by cat MANIFEST | grep -qx src/c.c || fail "the run landed after src/c.c was added, with the manifest: $(by cat MANIFEST | xargs)"
