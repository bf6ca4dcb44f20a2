# A mirror undid a revert, and pushed back what a forced push had dropped

- **Who found it.** A tester, a model that wrote none of the mirror.
- **How it showed.** An import that had been reverted was imported again, if `retain` or a restore came before the next round.
  After a restore, or after a revert of a revert of an older import, a forced push went unnoticed. The mirror put the dropped commit's files back on the host.
- **Cause.** It worked out its last import from the log and from the notes' versions. The log gets freed, and a note's version changes.
- **Fix.** Each import sets `git-mirror/DIRECTORY` in its own commit, and no revert changes that key. The search of the last 10,000 commits is gone.
- **Tests.** "a revert that the log no longer has" and "a forced push when the notes are out of order" in [e2e/mirror_test.go](../../e2e/mirror_test.go).
