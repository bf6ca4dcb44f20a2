#!/usr/bin/env bash
# A hard link in an ignored folder is scratch while the workspace keeps the file. But if the file is renamed to a longer name, the link lands.
# Release 0.4 passes this script.
# Breaks: docs/agents.md, "Scratch does not commit".
# Cause (read): internal/worker/branch/lineage.go `move` takes a longer name for a backup, and leaves the file's links with the path that is now empty.
# Repeats: 3 of 3. CONTROL=1 chooses a name that does not begin with the old one.
. "$(dirname "$0")/../lib.sh"
up
land 'echo build/ >.gitignore; mkdir src; echo code >src/app.js'
name=app.jsx; [ -z "${CONTROL:-}" ] || name=main.jsx
land "cp -al src build; mv src/app.js src/$name"
[ "$(by cat src/$name)" = code ] || fail "the renamed file is gone"
! by cat build/app.js || fail "the ignored build/app.js has landed"
