# A replaced folder's ignored backup landed

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** `mv config config.bak; mv config.next config` committed `config.bak/`.
- **Cause.** [An earlier fix](renumbered-files-lose-the-last.md) kept any file whose old path another file of the workspace took, unless its whole old path began its new one.
- **Fix.** Such a file is kept only if it was ignored in the same way before the move: by its own name, or by as high a folder. That also covers `mv a.yml a.bak`.
- **Test.** [faults/tools/replaced-folders-backup-lands.sh](../../faults/agents/replaced-folders-backup-lands.sh), and `TestAFileOfTheWorkspaceLandsAndItsBackupsDoNot`.
