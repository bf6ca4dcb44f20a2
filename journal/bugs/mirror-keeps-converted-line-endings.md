# A mirror's host keeps converted line endings

- **Found by.** [A tester](../a-team-tries-it.md), a model that wrote none of the code.
- **How it shows.** An agent writes CRLF under `text`, and the host gets LF. A person then removes the attribute. The host keeps LF and the workspace CRLF, though `mirror --once` exits 0 and nothing converts between them any more.
- **Cause.** Three places took a blob for right because its file had not changed. An export wrote only the files that a version changed, a mirror's squash kept its anchor's blobs,
  and a person's commit became an anchor if its blobs were the files under *any* attributes. So the same happened when a run removed the attribute, under a new `-text` further down, in `export --git` and in a review branch.
  With `filter=lfs` the host kept a bare pointer.
- **Fix.** A blob may differ from its file only as its own commit's attributes say. A commit that changes attributes writes again the converted files beneath them that no longer meet this, and a commit that breaks it is no anchor.
  A blob with its file's bytes stays, as in git. `ident`, `working-tree-encoding` and other filters are never applied, so they leave nothing to undo.
- **Not chosen.** Converting the workspace's file in the import. It would replace an LFS file with its pointer, and does nothing when a run removes the attribute.
- **Cost.** Such a commit lists its directory, and hashes the blobs there that runs wrote. Imported ones are not read.
- **What stays.** A branch that 0.5 left so is mended at the next change of those attributes or of the file, or by `--squash`.
- **Test.** The script of this name, and the two cases "attributes that go" of `TestMirrorCases`.
