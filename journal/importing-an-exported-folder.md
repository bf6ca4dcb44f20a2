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

## Copies with no mark

Another user's `cp -r` or archive has only its content to go by.

| rule | result |
| --- | --- |
| refuse to replace any file that a run changed last, on paper | ends the ordinary way to correct a run's work |
| refuse any earlier content, on paper | an edit that goes back in one's own folder is refused, as is a script that resets the workspace from its source |
| earlier content that the workspace had before the folder was made | built first. It [broke scripts](bugs/new-folder-is-taken-for-a-copy.md) that reset files from a new folder, in clusters where nothing was ever exported. Searching each path's history also took 2.6 to 5.8 s for 1,000 edits, and 0.45 to 0.49 s once it sampled them, against 0.13 to 0.31 s without |
| note each export in a commit, on paper | an export would move the head, which scripts compare |
| note it in the leader's memory, on paper | a restart would change what an import does |
| **note it in the log, with no version** | a folder can be a copy only of an export that is older than it |

The sequencers keep the directory, version and time of the last 1,024 exports, and the tenant with the most loses its oldest. An import compares the folder with up to six of them, chosen by the newest file that it shares with the head.

Likeness alone, to a note or to one of those, proved too little: a pipeline that builds a new folder each time is like the last export, and its second change to a file was a conflict.
So the folder must also have most of the export's names in its directories, and show that it has missed a commit:

- it has a file as the export had it, which a commit has changed since;
- or it differs in a file that was committed after the folder was made, which compares two clocks;
- or, for the user's own export, it differs in a file that a run has changed since.

If going back is all that the folder would do, or it would undo an import that came before the folder, that may be meant. The file is then a conflict and is not skipped, so a script fails sooner than land a part.

**What cannot be known.** A copy into an older folder looks like a checkout whose files git has rewritten: dating a folder by its oldest file refused one, in `TestImportsAgreeWithGitMerge`. A few files of an export look like a folder that was put together by hand. A copy made after a commit, whose only stale file was edited too, looks like a correction.
Exports by 0.5, before a restore, or of a version that `retain` has freed, leave nothing or little to compare with. Those imports land whole, as in 0.5, and list each file that they replace, if a run or another tenant or author changed it last.

## Only an exact record

Testers showed ten more ways in which those guesses undid commits, and the request to recognise copies was withdrawn. So likeness, the mark that named a version, and the cluster's list of exports are gone. All above from "Copies" on is history.

**The record** is what the folder held at each path when that was last exported or imported. An import makes one too, so a script that imports its own folder again lands its own changes, and leaves the agents'.

| question | answer | why not otherwise |
| --- | --- | --- |
| When does a note count? | While the folder has both its identity and the random mark that the note names. Every export, and every import that lands something, makes a new mark | Identity alone misses another user's export. A mark alone passes to `cp -a new/. old`, which leaves files that the note lacks |
| Where is the mark? | In an extended attribute, or else in a file | A record in a file would travel, but then no export would equal its snapshot, and imports would write in everyone's sources |
| Which note, if folders are nested? | The nearest marked folder's. A foreign mark above voids it. Each export and import also writes through to the notes above, and voids those of other users | The newest entry won before, which trusted a clock and forgot deletions |
| What does a path with no record allow? | Equal files. Any files in an empty directory. A new file, if the whole history is kept and has never had that path | Refusing all but an empty directory would also refuse adding a folder of new files, which can be shown to be safe |
| What does an export say of files that it leaves? | What the record said, which may be nothing | Taking them for the person's revived deleted files |
| What if an export breaks off? | It voids the record first, and renames each file into place. After an error it notes what it wrote. After a kill there is no record | |
| What after a restore? | The record counts if the backup has its version | A later one would skip changes that the restore lost |

**What cannot be known.** Whatever a person copies into a recorded folder without its mark, as with `cp -r` or `tar -x`, is their change. An import that lands after its client has died is not in the record, so if it is reverted, the next one lands it again.

**Cost,** in three runs on busy cores. A first import of 50,000 small files took 0.52 to 0.66 s, against 0.33 to 0.42 s. Importing them again, and exporting them, were within the noise.
With no record, 5,000 new files directly in a directory that has others took 3.3 to 3.7 s, against 0.16 to 0.40 s, since each name's history is asked for. A new directory costs one question, and `--overwrite` none.
