# A copy of a run's commit landed again through the mirror

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A person reworded or rebased a run's commit. It landed again, and undid a later run's rename.
- **Cause.** As for [a rebased review](rebased-review-replays-old-versions.md).
- **Fix.** The same, and also under `--drop`.
- **Test.** "copies of a run's commit" in `TestMirrorCases`.
