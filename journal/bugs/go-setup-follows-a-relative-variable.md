# A relative variable led the Go step into the workspace

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** With `GOENV=go.env`, a run that never landed left a false build under a bad source's key, and that source landed later.
- **Cause.** The guard looked only for `/workspace`, and for relative parts of `PATH`. It was also a shell script, and the loader obeys variables before a shell starts.
- **Fix.** The worker's static binary starts first. Each variable that steers Go, a C compiler, a shell or the loader must have a value that is known to be harmless. Otherwise the step is one like any other.
- **Test.** `TestNoVariableLeadsGoToTheWorkspace`.
