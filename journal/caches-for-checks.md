# Build caches that change no verdict, and are never emptied

## The problem

Agents and checks shared one `/cache`. A required check passed on a module that the agent had edited there, on another run's `make`
output, and on a cached Go test. At 4 GiB the worker emptied the folder under live builds.

## Checks

| option | why not |
| --- | --- |
| an empty cache | `go build ./...` takes 150 s instead of 8 |
| one folder for all checks | Checks that run at once get each other's outputs, and a failed run's tests can write to it |
| a folder that one check at a time borrows | On paper: as many cold builds and copies as there are checks at once, and a failed check spoils its folder |
| **a private overlay on what a landed check left** | chosen |

When a check's run lands, its upper layer and the lower one are hard-linked into a new folder, which never changes. That visits every file,
so it runs in the background, and then rests for ten times as long. A layer that lands meanwhile is dropped, and the next check builds that part again.
The overlay is `volatile`, since unmounting would otherwise sync the disk. So these folders are not trusted after a restart.

The first version (bcb21d9) kept `make` incremental: it made a file newer than the cache only if it had changed since. That is right for a tool that knows
all of its inputs. But a Makefile that names no header passed on a broken one, and `$(wildcard *.c)` cannot notice a removal. Now every file is newer than
the cache, as in CI. We first tried this by hand, and both faults hid behind an object that was being rebuilt anyway. `TestNoCacheChangesAChecksVerdict` fails at bcb21d9.

Go repeats a test's result although a file has changed that only a child process read, so the results are expired too, as `go clean -testcache` does.

Each row is a run that adds a line to one file, with that required check. It is the median and range of five, after a first one in brackets. The machine had
a load of about 50 and the runs had four cores, so only large differences count.

| check | 0.3 | bcb21d9 | now |
| --- | --- | --- | --- |
| `true` | 28 ms, 24 to 32 | 42 ms, 36 to 50 | 47 ms, 41 to 52 |
| `go build ./...` of this project, vendored | 8.4 s, 7.1 to 12.6 (155) | 7.2 s, 6.4 to 8.6 (131) | 8.1 s, 6.5 to 9.0 (153) |
| `go test` of three packages that did not change | 0.5 s, 0.4 to 0.6 (26) | 0.8 s, 0.8 to 0.9 (18) | 1.8 s, 1.1 to 2.2 (28) |
| `make` of 101 C files into `/cache` | 0.2 s, 0.1 to 0.2 (2.0) | 0.1 s (0.8) | 2.3 s, 1.8 to 2.8 (2.8) |

In the first row a check now makes a sandbox of its own, and also [starts as CI would](a-check-starts-as-ci.md); the two were not timed apart. The last row is the price of the verdict: such a build stays warm only with a
cache that goes by content. In 0.3 that check let both the broken header and the removal land.

Two more ways to fool a check were closed later, which makes the second row [slower](bugs/check-misses-a-cgo-header.md): [headers that Go does not know of](bugs/check-misses-a-cgo-header.md), and [whole seconds](bugs/checks-share-a-second.md).
Still open: any other tool that goes by content and misses an input, and landed code that poisons the cache on purpose.

## Trimming

Removing old files in place would break the live build that is using one. Waiting until no run is live would never trim a busy cache. An overlay for every
agent would end the reuse of sandboxes. So the files that stay are hard-linked into a new folder, the two are exchanged, and the old one lasts as long as its users.

- Plain least-recently-used lets a run that writes 4 GiB push out the compiler's cache. So each top-level entry counts as a tool, and the largest lose first.
- Dropping single files would leave half a Go module for good. So an entry stays or goes whole, unless it is [of a tool that copes with holes](bugs/trim-keeps-half-a-module.md).
- For the same reason, a part is linked again, or left out, if its names changed within 250 ms.
- Under `relatime` the kernel notes one read a day, so the standard library would look older than any new file. Each measurement now has the kernel note the next read.
- An old folder can grow without bound under a live run. The run is killed at four times the limit, or when the disk is nearly full.

## The order of a trim

A full cache is trimmed to three quarters. The trim first drops what has not been used for a day. Then the tools that hold the most lose what they used longest ago.
