# What is scratch after a move

The branch sees renames and no intentions. `mv a b`, followed by a new `a`, may be a backup, a move or a rotation. Release 0.4 kept one mark on the moved file, and both lost files and landed backups.

Now each path keeps a lineage (`internal/worker/branch/lineage.go`). It begins at a committed path, at one in git's index, or at a file that a check or an `apply` was given.
A file lands if its lineage leads there through no path that has a file again. Three choices settle the rest:

| the same calls | one reading | the other | what decides |
| --- | --- | --- | --- |
| `mv a b; mv b c`, and a new `b` | `c` is a backup of `b` | `b` was a temporary name | a backup's name begins with the file's |
| `mv a b; rm b`, and a new, ignored `b` | a program rewrote the file | [it is a new secret](bugs/ignored-name-stays-tracked.md) | it lands if `.gitignore` matches `a` too |
| `ln a b; rm a` | a move | a build tree's link to a removed source | it lands, since only the other mistake loses a file |

A file that is moved to an ignored name, while another regular file takes its old path, is still a backup. Nothing tells that from `sed -i.bak`. [Its name has since come to count.](bugs/moved-file-vanishes-when-its-path-is-reused.md)
