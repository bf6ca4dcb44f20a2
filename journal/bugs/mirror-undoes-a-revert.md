# The mirror undid a revert

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A commit came by a plain import, which was then reverted. The next round imported it again.
- **Cause.** As for [a dropped secret](mirror-pushes-a-dropped-secret-back.md).
- **Fix.** The same.
- **Test.** "a revert of a person's import" in `TestMirrorCases`.
