# `apply` refused a lockfile that merges

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** Two changes to `Cargo.lock` that led to one crate conflicted for good.
- **Cause.** A splice that only asserts names passed for an entry set to its own value.
- **Fix.** [That test is gone](apply-drops-a-set-entry-in-a-commented-file.md). Only names that are read are held.
- **Test.** `TestOnlyWhatBytesDoNotShowIsHeld`.
