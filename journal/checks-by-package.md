# How can a Go check repeat only what its change can reach?

## The problem

A [warm check](warm-checks.md) of ten small packages took [eleven times the CPU](checked-runs-measured.md) of a local disk. There Go repeats the results of the packages that a change leaves alone.

A profile of one such check, on three busy cores: vet 3.6 s, test binaries 3.3, link 2.7, compile 2.3, the worker 1.0 (the mount and the tracer), and `go` itself 0.8.
The disk needs 0.5 s when nothing has changed, and 2.0 for a change to a package that one other imports. So the floor is that, plus what `go` pays to read the sources through the mount.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| keep Go's own test cache | it misses subprocesses, C and files outside the module, and knows a file by its time and size |
| confine each test with Landlock, in the check's sandbox | a test can still edit a source between Go's hashing and compiling it. And the kernel's caches hide which process read what |
| have the set-up step run the tests now and then | a burst soon changes every busy package, and each check then runs them all |
| one `go test` for each package, each with a record | needs nothing of Go's insides. But each loads, compiles and vets its own imports, so a wide change would cost more than before. Nor could it tell that a binary is unchanged |
| `GOCACHEPROG`, with a shared folder | it is told only a hash, so it cannot add the files that [vet's key leaves out](bugs/setup-hides-a-file-from-vet.md) |
| **`-toolexec` and `-exec`, which both ask the worker** | chosen. Packages `gocheck` and `gotool` |

## The design

**No test runs beside `go`.** So what its tools make is true, whatever the change, and even a check that fails adds to what is kept. The compiler's key is Go's, plus what other tools made from assembly or C. Vet's is every file that it is told of.

**Each test binary has a sandbox and a branch of its own.** Its record is then its own too, and no other package's test can help it pass.
A pass is looked for under Go's key for the link, and then nothing is linked. If that fails, it is looked for under the binary's digest, so code that the linker drops runs no test. No binary is kept.

**Tests that leave nothing behind** end the same alone as in a row. If one does leave something, the check starts again as written.
Keeping only that package out was rejected: nothing records whether the others look in `/tmp`. A check that starts again makes the next ones run as written until they have used eight times what it wasted.

**Checks that run at once** need the same work, since each has the changes of those ahead. The first does it, and the others wait, for 20 s at most.

**A script** may run the workspace's code, so its own `go` cannot be trusted, and what it has done may matter to the tests.

| option | why not |
| --- | --- |
| `-toolexec` in `GOFLAGS`, to read what the set-up step made | it saves vet and no test. Projects set that variable themselves, and tests' own `go` commands would inherit it |
| put linked binaries in Go's cache | megabytes for each package, and no use to a script that tests only what changed |
| a shell function | it does not reach `make` or `./ci.sh` |
| **a stand-in on the `PATH`, which asks for the command to be run in new sandboxes** | chosen. A script can ask for nothing that a plain check could not name |

It asks only if its sandbox is like a new one. The output is held back until it counts, since the script may read it, and Go may have to start again.
A plain check keeps its direct path: its output streams, and the train sees its reads as they happen.

**Renewal.** A set-up is renewed once checks have used eight times its cost, and the check that does it holds up the train. But what one check compiles now serves the next, so a newer set-up saves only the fetching.
A check by package therefore counts 25 ms, an estimate, for each package that the set-up's cache lacked.

## Where it applies

The set-up step runs again when `go.mod` or `go.sum` changes, and now and then to keep up with the trunk. It starts no test binary, and builds nothing if a secret or a variable of the image leads into the workspace.
A pass is kept for a day, with the binary, its arguments and environment, and all that it and its subprocesses saw of the workspace. What a test leaves in Go's build cache does not count as left behind.

In a script or a Makefile, the `go` on the `PATH` is a stand-in. It does the same unless the script has left a file or a background job, or changed a limit or a variable other than `GOOS`, `GOARCH`, `GOAMD64`, `GOEXPERIMENT` or `CGO_ENABLED`. The output then comes at the end.

## What it costs

`checkedruns` with 25 changes, one bad and one pair, seed 4107, one worker and no cold checks. Each trial ran once, before git's, on the same three cores of a machine with a load of 100 to 300.
CPU is that of whole cores, so it has the cluster's other nodes in it, and strangers' work too. No trial had a violation or an abort.

| ours / git's queue | a lone landing, CPU s | its time, s | a lone refusal, s | CPU s for a landing | landed a minute |
| --- | --- | --- | --- | --- | --- |
| this project at 114f150c, ten packages | 2.2 / 1.4 | 1.3 / 0.7 | 1.8 / 1.2 | 5.0 / 3.2 | 28 / 36 |
| the same, with a script that tests the changed folders | 3.6 / 3.1 | 1.3 / 1.1 | 2.1 / 1.6 | 5.4 / 3.6 | 31 / 46 |
| golang/tools, 14 packages | 3.2 / 2.1 | 2.0 / 1.0 | 1.9 / 0.8 | 6.3 / 5.7 | 25 / 28 |
| the first again, with the rule for renewal | 6.1 | 2.0 | 3.0 | 6.1 | 29 |

The last row's lone runs take the same path as the first's, so it mostly shows the noise. That rule's own gain is not established. Three cores leave the train nothing to run side by side, so the rates say little about a larger machine.

By receipts, a change to one of the ten packages took 10.6 CPU seconds before, and 2.5 after. One that reaches no package takes 1.0 to 1.6, and the worker 0.3 more, against 0.5 on the disk.
Of that, `go` has about 0.6 s, and the stand-ins 0.35: each takes 9 ms to start, 3 of them for libraries that come before `os/exec`. A worker's first check took 12 s against 10.

## What is left

- One test that leaves a temporary file costs a project the whole gain. Names that differ between two runs could be let pass, given proof that no other test lists `/tmp`. That needs an inotify instance for each, and those are scarce.
- Coverage, and tests that use the workspace's git, as `go build` of a program does.
- `go` still loads every package, and starts three or four stand-ins for each. That grows with the project, and not with the change.
- Each worker learns for itself.

## What failed

The stand-in at first never asked after `git diff`, because git's own stand-in leaves a folder in `/dev/shm`.


Go also starts `gcc` through `-toolexec`, by its bare name, to learn its version. The first stand-in did not search the `PATH`. Go took that quietly, gave `net` another key, and compiled it in every check: 6 s in place of 2.5.
