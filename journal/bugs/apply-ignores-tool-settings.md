# `apply` ignored a package manager's settings

- **Found by.** A model that also wrote the fix showed it, following the lead of a tester, a model that wrote none of the code.
- **How it showed.** One run dropped `legacy-peer-deps` from `.npmrc`. A dry run that needed it was applied, and npm refused the result.
- **Cause.** Only manifests and lockfiles counted as a project's files.
- **Fix.** So do the tools' files of settings.
- **Test.** [faults/lockfiles/apply-ignores-tool-settings.sh](../../faults/merging/apply-ignores-tool-settings.sh).

`go.work` is left out, since it belongs to no one module.
