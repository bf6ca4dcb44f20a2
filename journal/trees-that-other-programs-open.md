# Trees that other programs open

**The problem.** The sandbox's git records listings [by its command's words](what-git-shows-is-a-read.md). `/usr/bin/git` and libraries tell the worker no words, so
`/usr/bin/git ls-tree HEAD dir/` recorded nothing, and a run could commit on a stale listing. Their index was a read of names, though it has every file's id too.
Recording every tree where it is served would make `git status` read them as well.

## Options

| option | verdict |
| --- | --- |
| a second folder of served objects, which only other programs find | On paper: the root and the run's own trees are files in `.git/objects`, and the kernel has their pages from when they were written |
| give the sandbox's git its own `GIT_OBJECT_DIRECTORY` | On paper: a hook inherits it. Its `/usr/bin/git` would go unrecorded, and would write another repository's objects there |
| any use of `.git` reads the workspace | On paper: build tools that only ask for `HEAD` would conflict with every commit |
| record the index as one search with times, which uses no quota | On paper: `chmod` and `cp -p` leave a file's time as it was |
| **tell the programs apart at each lookup** | chosen |

The kernel may not cache the name of an object's file, so each open is a lookup, which says what process is asking. Pages stay cached.
The sandbox's git runs the real one through a link, which names its process `git-branchyard`. Unlike a variable, that name is lost when a hook starts.
For any other name, or none, a tree is a read of its directory's names and files. An agent that takes the name hides only its own reads.

A tree does not say which directory it is. The worker knows that for the trunk's, and learns it for others from the commit or tree that names them.
A tree of the run's own that no commit leads to, such as one from `write-tree`, counts as every directory. The ids of subdirectories remain history, as for the sandbox's git.

That last part hid a read, and [was replaced](bugs/tree-id-is-no-read.md): any tree now reads the whole workspace.

## Cost

Medians of five new runs, in ms, on this project's 2,400 files. Two clusters took turns on a machine with a load of 15 to 20.

| command | before | after |
| --- | ---: | ---: |
| `git status` | 23 | 26 |
| `git commit -a` | 39 | 48 |
| `git stash -u` | 106 | 147 |
| `git log -p -30` | 269 | 308 |
| the same a second time | 92 | 145 |
| `/usr/bin/git ls-files` | 13 | 19 |
| `/usr/bin/git status` | 171 | 190 |

Each open of an object now costs a request. The children of `stash -u` also pass through the sandbox's git, to get the name.

## What went wrong on the way

- Git tries each word as a reference, so `git rev-parse --git-path index` read `.git/index`, and with it the workspace. The sandbox's git is no longer given that file.
  For other programs, finding it reads the names, and only its bytes read the files.
- A tree that had just changed was first refused with an error from the lookup. `cat-file --batch` then printed `missing` and exited 0. The lookup now gives an inode that cannot be read, so git dies as it does for a file.
- A repair did not move the repository until the sandbox's git next ran. A repair by `/usr/bin/git` was therefore refused the old tree, and the agent ran again. It now moves at once.

## The same for the sandbox's git

Of 28 commands tried against the relay of ids and names, five missed a read: `--raw --output` in two forms, `fast-export --no-data`, and `cat-file --batch` of two names with a second colon.
So the name is now given only to commands that are on a list, and whose output the relay sees. `cat-file --batch` also took every `:PATH` to be missing, since it had no index.
