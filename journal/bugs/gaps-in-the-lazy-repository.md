# Gaps in the lazy repository

These came with [the real git](../the-real-git-on-a-lazy-repository.md). Their tests are in `e2e/gitrepository_test.go`.

**Claude Code depended on every file.** `swarm.py claude codex` took 18 attempts for 8 agents. The first guess, that its searches no longer
reached the stand-ins, was wrong. `GIT_TRACE2` showed that once it finds a `.git`, it makes a repository of its own in `/tmp` with
`/workspace` as the working tree. It runs `status` there around shell commands, to display their edits. That does read every file, so the
reads are rightly recorded. Sandboxes now set `CLAUDE_CODE_BASH_EDIT_DIFF=0`, and the eight land in 8 attempts. Any other tool that keeps
such a repository still depends on the whole tree. Answering for it would mean making up indexes for repositories that are not the worker's.

| fault | cause | now |
| --- | --- | --- |
| Claude Code's first `git status` failed with `hash mismatch` | it turns off replace refs | the sandbox's git keeps them on |
| a run landed after a rival changed what `log -L1,9:FILE`, `show BLOB_ID` or `ls-tree HEAD FILE` had shown | no operand named the file, or no object was opened | each is a read |
| the same for a new file and `ls-tree -r` or `archive` | trees are not reads | they depend on the names, as `ls-files` does |
| after amending a trunk commit and a refresh, `reset --hard` undid the rival's commit | only commits that descend from the old tip moved | all the run's commits that lead to `HEAD` move |
| the same for `reset --hard` to a tag that the run had made | tags did not move | lightweight ones do |
| `rebase -i` over trunk commits failed with `hash mismatch` | only named commits had their trees replaced | all on the way do |
| `rebase --continue` refused to overwrite an unchanged file | after any change, fsmonitor named every file that had ever changed | it names those changed since the token |

A stash and an annotated tag still hold the files as they were. `stash pop` merges, but `git checkout stash -- .` brings back old files, as it does in a clone after a pull.
