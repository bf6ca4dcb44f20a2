# Why does a check start cold?

A check must give the verdict of a fresh checkout. [Its cache](caches-for-checks.md) was what the last landed check had left, with a patch for each tool's habit: newer times for `make`,
expired tests and dropped archives for Go. Six more cases got past those. Two needed no habit at all: a check runs the workspace's code, which can write anything in its cache.

So nothing that a check leaves is known to be true, and the layers, the overlay and their patches are gone. What the operator trusts can go in the tenant's image.

[Agents' Go cache](go-cache-program.md) had a list of what not to share. It now has a list of what to share: archives whose members Go's own tools wrote, with no assembly unless they are
the standard library's, and what the compiler printed for them. The key also has the sandbox's root. All else stays in the command's `GOCACHE`.

A trimmed cache was made of hard links, through which live runs went on writing. It is now a copy, of at most three eighths of the disk's free space.

## What it costs

CPU seconds of `go test` in a package that imports `net/http`, after a change to its one file, from the runs' receipts. Each is one run, with Go 1.26 on four cores of a busy machine.

| | 0.4 | now |
| --- | ---: | ---: |
| the first agent | 59.8 | 56.9 |
| the third agent | 0.6 | 12.3 |
| the first check | 58.7 | 52.0 |
| the second check | 1.0 | 55.6 |

An agent now compiles the standard library's C, and vets every dependency for its facts, in each command. How its time divides between those was not measured.
