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

**Not covered.** A copy of the folder, or another user's or machine's import, has no note, and is imported like any folder. `export --git` is the way to carry work between machines.
