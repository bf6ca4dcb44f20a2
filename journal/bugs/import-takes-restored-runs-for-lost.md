# An import took restored runs for lost ones

- **Found by.** A reviewer of [the refusal of lost runs](mirror-repeats-lost-runs.md), a model that wrote none of it.
- **How it showed.** After two restores from archives under one name, an import into another directory named runs from between the two, which the cluster had. It advised reverting them.
- **Cause.** Each export was compared with the import's directory, and not with its own.
- **Fix.** It is compared with the directory that it names.
- **What stays.** Read, and not tried: once `retain` has freed such a version, nothing tells its export from a lost one. An import that has no later base then needs `--accept-lost-runs`.
- **Test.** The script of this name.
