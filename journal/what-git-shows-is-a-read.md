# What git shows is a read

**The problem.** `git show`, `log -p` and `diff A B` read only the files that they named, so a run could commit on content that had changed.
Of 14 commands that show a file or a listing without naming it, 13 recorded nothing. The receipt's `read_history` was meant to cover that,
but the promise of current reads has no such exception, and a diff from the empty tree did not even set it.

## Options

| option | verdict |
| --- | --- |
| a look at history reads the whole tree | On paper: every agent starts with `git log`, and would conflict with every commit |
| record trees where they are served | On paper: `status` opens them too |
| record only blobs that the newest commit has | On paper: it misses the deletion that a diff shows, and needs that commit's directory for each blob |
| keep current objects out of the imported pack | On paper: a revert makes an old object current again |
| **record every blob where it is served, and listings by the command's words** | chosen |

Git maps a pack, so the worker cannot see which object it takes. Only commands that show no unnamed content now get the packs:
`blame`, `log` whose options are all on a list, and `log -p` of single files. An option that the list lacks costs time or reads, and hides none.
`log --stat` and `log -S` are on it. They tell what past commits did, which cannot go stale.

## Cost

Seconds on this project's own 738 imported commits, one try each on a busy machine. All outputs had the same checksum before and after.

| command | before | every object served singly | with a cache of delta bases, and packs for single files |
| --- | ---: | ---: | ---: |
| `log --stat -50` | 0.25 | 0.26 | 0.22 |
| `show` | 0.02 | 0.07 | 0.03 |
| `log -p -5` | 0.04 | 0.21 | 0.08 |
| `log -p -- FILE` | 0.04 | 3.6 | 0.06 |
| `diff HEAD~30 HEAD` | 0.87 | 1.3 | 0.55 |
| `log -p -300` | 1.1 | 7.2 | 4.3 |

The packs give the gain for `log -p -- FILE`, and the cache the others. A run now also conflicts on a file of which it saw only an old patch.

## Other ways to the same fault

| what happened | now |
| --- | --- |
| git prefers its own copy of a blob, so after `git add` of equal content it never asked for the file | such a command first counts the run's own objects as served |
| a file that was deleted after the repository was made, but before git showed it, passed for unchanged | the two versions are compared |
| a sixth attempt was shown a replaced file on purpose, since it must not lose | it is refused the file, and the command is tried again |
| after a refresh, `checkout stash -- .` undid others' commits. That is what a clone does, and it was validated, but no agent means it | refused. Moving the stash would have dropped its side of a merge |

## A file that changes while git runs

That is a conflict for an ordinary attempt. A sixth one must go on, and so must an agent that refreshes. Beside a rival that appended ten times a
second, such an agent's diff of 400 files died of SIGBUS three times in three.

| option | verdict |
| --- | --- |
| run the command once unseen, which records what it will show | Built, and last in 8910d44d. It doubles the time, and `git log -p \| head` reads the whole history |
| hold back the first 256 KiB of output, and try again | That diff is longer, and still died |
| **the same, and go on past what was printed if the next try repeats it** | Chosen. It costs one more process |

The command still fails if the next try differs, or if it writes to a terminal, reads its input or is `/usr/bin/git`. It shows nothing stale, and the next one starts from the head.
`cat-file --batch` goes on, since its lines are relayed: one git answers those before the changed file, and another the rest.

Still covered only by `read_history`: that no later commit exists, and so which files a comparison leaves out. So is a directory's id.

## Ids, and names that are not among the words

Thirteen more commands recorded nothing: `diff --raw` and its like, `ls-tree` or `show` of a tree by its id, and `cat-file --batch` of a tree or a missing path.

| option | verdict |
| --- | --- |
| add `--dirstat=101`, which opens each blob and prints nothing | On paper: it makes `diff-tree` recursive, and replaces its default format |
| a printed tree's id reads all that is under it | On paper: `cat-file -p HEAD` would read the workspace |
| **relay the output, and read each file whose id a word may be** | chosen. It needs no parser for each format. A word that only looks like an id costs a read |
| **relay `cat-file`'s input, and find a named tree's path by its id** | chosen |

On 1,150 imported commits the output was the same, and no command that takes its input at once was slower, in one try each on a busy machine.
A caller that waits for each answer of `cat-file` pays 4 ms for a name that is not a whole id, where it paid 0.3 ms, since another git resolves it.

A program that opens `.git` by itself now reads every name when it takes the index. The trees that it lists [became reads later](trees-that-other-programs-open.md).
