#!/bin/bash
# A folder named .GIT is no .git to the workspace: its files land. ExportDir rightly fears a file system that ignores case, but it leaves
# them out with no word, on any file system, and reports the snapshot as exported. `export --git` and ImportDir list what they skip.
# Breaks: C11, B11.
# Cause (read): exporter.receive in client/exportdir.go skips them, and ExportReport has no list of skipped paths.
# Repeats: 3 of 3. CONTROL=1 uses another name.
. "$(dirname "$0")/../lib.sh"
up
name=fixtures/.GIT${CONTROL:+2}
land "mkdir -p $name; echo data >$name/sample"
must by cat "$name/sample"
said=$(by export out 2>&1) || exit 0
[[ -f out/$name/sample || $said = *.GIT* ]] || fail "$name/sample is missing, and export said only: $said"
