# The mirror pushed a dropped secret back

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A commit came by a plain import, and a forced push dropped it. The mirror did not notice, and pushed it back.
- **Cause.** Only a mirror's own imports counted as having been on the branch.
- **Fix.** A round that finds its tip imported by someone else records that, in one commit.
- **Test.** "a forced push that drops a person's import" in `TestMirrorCases`.
