#!/bin/bash
# Every node is upgraded, and clients follow one by one, as step 2 says. A new client imports a pull request that renames an agent's LFS
# file and makes a text file executable. The mirror's job still has 0.4's program. Its `export --git` exits 0, and writes the LFS file's
# whole content and the CRLF into git's history, where either release alone writes a pointer and LF. A later export does not mend that.
# Breaks: docs/git.md, "What git adds to files"; O4.
# Cause (read): cli/gitbridge/import.go, header, now writes hashes (`veiled`) into the note's old field `local`, which 0.4's tookFromGit
#   reads as paths. It finds none, and takes the files for git's own blobs. Of old clients' calls, the gateway refuses only a backup's.
# Repeats: 3 of 3. CONTROL=1 imports with 0.4's program too.
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
up
must git init repo
printf '*.bin filter=lfs -text\n*.txt text\n' >repo/.gitattributes
commit repo first
must "$OLD" import repo
land 'echo weights >old.bin; printf "line\r\n" >notes.txt'
must "$OLD" export --git repo
must git -C repo switch -c feature branchyard
must git -C repo mv old.bin new.bin
chmod +x repo/notes.txt
commit repo rename
importer=$BY; [ -z "${CONTROL:-}" ] || importer=$OLD
must "$importer" import repo
"$OLD" export --git repo || { echo "the old program was refused, which is fine"; exit 0; }
git -C repo diff --stat --exit-code feature branchyard || fail "the mirror differs from the imported revision: new.bin is '$(git -C repo show branchyard:new.bin)'"
