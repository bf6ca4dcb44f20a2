# A warm check passed a file that vet refuses

- **Who found it.** A tester, a model that wrote none of the code, by reading how Go keys vet's results.
- **How it showed.** With the manual's set-up for Go, a run added `a_windows.go` with a misplaced `//go:build` line, and landed. A cold `go test` refuses that.
  The next good change to the package then failed its check, since that gave vet a new key.
- **Cause.** Vet reads the files that a build leaves out. Its key is the build's, which does not cover them, and the step's clean report was kept.
- **Options.** Nothing in an entry says which package it is about, so `SealGo` cannot remove just the project's. With `-vet=off` alone, each check would vet the standard library.
  Putting the files' names in the record would make every check read every directory. None of these was built.
- **Fix.** Each `go test` of a step runs twice. First a flag that the compiler lacks fails the project's own packages, so only what they import is vetted. Then it runs with `-vet=off`.
- **Cost.** Each check vets the project's packages that it builds. A warm `go test ./...` of go-cmp took 5.3, 4.6 and 5.7 CPU seconds, against 5.0, 4.3 and 4.7 without the fix, alternately on a busy machine. A larger project was not measured.
- **Test.** The script of this name, which also counts the packages that a warm check vets.
