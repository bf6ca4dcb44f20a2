# How can an agent's `go test` skip vetting the standard library?

## The problem

Agents [share only what Go's keys cover](go-cache-program.md), and an entry of vet's does not say which package it is about. So none was shared. But `go test` has vet gather facts about every package that a test imports.
With `-vet=off`, a warm test of one small package took 0.6 s of CPU in place of 5.2.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| share all of vet's entries | their keys leave out [headers](bugs/check-repeats-cached-vet.md) and [ignored files](bugs/setup-hides-a-file-from-vet.md) |
| tell a library's facts by their content | a package with no facts of its own has the same bytes as another, and often none |
| work out each key, to learn its package | it would copy a dozen details of Go's, which change with each version |
| a go command of the worker's, which vets the standard library | it would need every agent's flags, and would vet what nobody imports |
| **look at the files that Go has open as it stores the entry** | chosen. Vet's configuration lies beside its output. If a later Go does otherwise, nothing is shared |

**A wrong guess** was that facts are only facts. Go 1.26.8 keeps them under the key of the package's report: after `go vet ./b`, `go vet ./a` says nothing of a package that `b` imports, even on a local disk.
So a project's own packages are never shared, and a command gets the libraries' only if all that it names is under its folder and outside `vendor`. One that gives a full import path is as cold as before.

## What it gains

CPU seconds of a warm agent's `go test` of one small package, on three busy cores.

| it imports | before | now | runs of vet, before and now | with Go's whole cache shared |
| --- | --- | --- | --- | --- |
| `encoding/json`, `go/types` and `text/template` | 5.2, 4.7, 4.8 | 0.7, 0.8 | 98 and 1 | 0.4 |
| `net/http/httptest` | 12.7, 12.3, 15.1 | 4.6, 4.8 | 193 and 3 | 0.8 |

## What is left

- The rest of the second row is cgo, for `net` and `runtime/cgo`. Variables such as `CPATH` lead the C compiler to a run's own headers, and are in no key. A list of them would lack one, and a digest of all differs between coding agents' sessions. `CGO_ENABLED=0` avoids it.
- Each run links and runs its tests. Only [a sandbox for each](checks-by-package.md) tells what a result rests on.

## What a tester tried

A model that wrote none of this ran plain `go vet` after a run with `-printf=false`, and after one with a `-vettool`. It still had its findings. But one `-vettool` [got the facts of another run](bugs/agents-share-another-vets-facts.md), so such commands now share none.
