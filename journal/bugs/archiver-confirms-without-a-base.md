# An archiver went on confirming after its base was deleted

- **Who found it.** A tester of the archive, a model that wrote none of the code.
- **How it showed.** The bucket was emptied under a running archiver. It and `status` kept saying that each new version could be restored, and none could. A bucket's rule that expires old objects would do the same to a quiet cluster, and the manual offered no other way to prune than by hand.
- **Cause.** The archiver looked for its base only when it started.
- **Fix.** It lists the bases every ten seconds, and starts again from a new one if its own and all later ones are gone. `archive --prune` deletes what is safe to delete. An object that is lost from the middle was [the next bug](archiver-confirms-past-a-lost-object.md).
- **Test.** `TestAnArchiverReplacesABaseThatIsDeletedUnderIt` and `TestPruningKeepsEveryLaterVersion`.
