# Sharing Go's cache without sharing headers

## The problem

Go's key for a compiled package covers only the files in its folder. C and assembly can include any other. So an agent got the package that another's dry run
had built from another header, and landed its output. It had not read the header either, so a change to that was no conflict.
[Checks](bugs/check-misses-a-cgo-header.md) drop such packages between one and the next. Agents use one folder at once, so there is no such moment.

## Options

All but the last were judged from the source of Go 1.26, and not built.

| option | why not |
| --- | --- |
| a `CGO_CPPFLAGS`, or a compiler's version, for each run | It goes into every cgo package's key, so each run compiles `net`. It misses assembly |
| `-toolexec`, dropping `-buildid` so that Go does not cache the package | It works with old versions. But it needs `GOFLAGS`, which projects set themselves, and `go list -export` would have no file to name |
| a key from the headers that a package includes | A cache program is told only a hash, and not the package or its flags. Reading `#include` lines cannot follow macros or `-I` |
| **a cache program that shares only what hides no includes** | chosen |

## The design

`GOCACHEPROG` names the binary, with a random word for each command. It keeps entries in Go's own folder and format, so trims and `go clean` work as before.
Each entry is stored under the command's word. It is stored under a shared key too, unless it is a workspace's package with C or assembly, or cgo's translation of one of its files.
Without that last rule, `go vet` would not run cgo. The compiler then reads the headers through the mount, so those reads are recorded.

A command prefers its own entries, so that it never mixes its translations with a rival's. Checks still drop such packages as well, since that needs no help from Go.

## Older versions of Go

Go 1.23.4 ignores the variable, and still got the other header's value. Go 1.24.0 and 1.26 got their own.
So an agent's `GOCACHE` now names a scratch folder, and only the program knows the shared one. An old version is then right and cold.
Keeping it warm would have taken a wrapper named `go` on the `PATH`, which a full path or a version manager bypasses.
An overlay for each agent would have cost a mount for each run, and nothing would have filled its lower layer.

## What it costs

Each figure is the range of three runs, with the program and without it in turn, on four cores of a busy machine. Cold builds ran once.

| command | without | with |
| --- | --- | --- |
| `go build ./...` of this project, vendored, cold | 554 s of CPU | 496 s of CPU |
| the same, warm | 7.2 to 7.4 s, 17 s of CPU | 33 to 40 s, 110 to 121 s of CPU |
| `go build` of one pure package, warm | 0.14 to 0.16 s | 0.18 to 0.27 s |
| `go run` of a program with `net` and a downloaded `x/sys`, warm | 0.09 to 0.11 s | 0.32 to 0.37 s |

The second row compiles 14 packages, among them zstd's C library. A second build in the same command took 7.1 s.
The last row compiles nothing but links again, since Go keeps executables only when it has no cache program.

## What is left

- Vendored C is compiled by every command. Next to try: share a vendored module's packages under a digest of all its files, which the program would read through the mount.
- Judged from the source: the key of a cached test result leaves out a static library that the linker reads, and that of a cached `go vet` report leaves out headers.
- A downloaded module that is pointed at the workspace's headers is still shared.

[faults/branch/agents-share-a-cgo-package.sh](../faults/sandbox/agents-share-a-cgo-package.sh) is the test.
