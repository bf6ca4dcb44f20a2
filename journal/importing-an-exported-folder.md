# Importing an exported folder

**Problem.** An import compared a folder with the head. So export, edit one file, import put back every file that had been committed in between.
The import needs a third side: what the folder was given.

| where to keep that | result |
| --- | --- |
| a flag for the base version | the default still loses work |
| a file in the folder | survives any copy, but an export would no longer equal its snapshot, which scripts compare and ship |
| an extended attribute with the version | needs that version, which `retain` frees. After one import each file has a base of its own, and ext4 holds 4 KiB |
| nowhere: look for the content in the file's history | cannot tell a stale file from a deliberate undo |
| **hashes in the user's state folder** | needs no history, and holds across a restore |

**Chosen:** the last. A note is found by the folder's inode and time of birth. By path, it would be lost in a rename and would pass to a new folder of the same name.
It counts only where files go back to the paths that they came from, in the same workspace or one restored from it, so copying to another prefix or cluster is as before.

Each path is then a merge of three sides, with no merging of lines. A stale file that the person left alone is skipped and listed, since refusing would make a busy workspace impossible to edit.
A generator crosses commits, edits, deletions, repeated exports and imports, renames and `retain` against that model.

## Copies

A copy of the folder, or another user's import of it, has no note, and [undid commits](bugs/copied-export-undoes-later-commits.md). These were judged on paper.

| how to know one | result |
| --- | --- |
| refuse any import that puts back a file's earlier content | breaks every script that imports its own folder again |
| compare the files' times with the commits' | trusts two clocks, and `cp -r` gives new times |
| **an extended attribute on the folder, with the version** | exact, for any user or machine. It survives `mv`, `cp -a` and `rsync -X`. Once the version is gone, every difference is a conflict |
| **likeness to one of the user's notes** | covers `cp -r` and archives. The folder must be younger than the export, and have half of its files unchanged |

Both are used, and the folder then gets a note of its own. Likeness is a guess: a fresh clone of the same project can be taken for a copy. That costs a listed skip or a conflict, which `--overwrite` ends, and no commit.

**Not covered.** A copy that has lost the attribute, and that is imported by another user or machine, is mostly rewritten, or is only a part of an export. Nothing tells it from any other folder.
