# The mirror deleted a commit that came back

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A forced push dropped a commit, and the operator ran the printed import. Its author merged and pushed it again, and the mirror deleted its work from the host.
- **Cause.** The dropped revision kept its note, so it was a base again.
- **Fix.** `--drop` removes the notes of what it drops, as a rollback does. If the commit comes back under an export that was dropped with it, it still counts as reverted.
- **Test.** "a dropped commit that comes back" in `TestMirrorCases`.
