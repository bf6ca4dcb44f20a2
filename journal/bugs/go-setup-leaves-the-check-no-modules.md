# A Go step left its check without modules

- **Found by.** A tester of checks, a model that wrote none of the code.
- **How it showed.** A check with `GOPROXY=off` refused a good change that imported a module which `go.mod` already had.
- **Cause.** Imports decide what a step fetches, and its record has only the module files. If those had just changed, the check got an empty cache.
- **Fix.** The step also runs `go mod download`. If that fails, its result only seeds the next step. Where the check did without, the step now runs on its own checkout.
- **Test.** `TestGoStartsAfreshWhenItsModulesChangeOrAreMissing`, and the finder's script.
