# A dead program's journal undid a rival's row

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** A server with a SQLite log lost its process in a move or a snapshot. A refresh then put a rival's database beside that log, and the next program played it over the rival's row.
- **Cause.** Only the live holders of files said which belong together.
- **Fix.** A database and its journals are known by their names and first bytes, as the next program knows them. Any move that replaces one drops the changes to the others, and says so even of a journal that is scratch. `apply` had the same fault, and now takes a journal only if its database has not changed.
- **What failed, and what is left.** On paper: noting the holders at each save misses a program that crashes or exits. A dead program's journal under another name than SQLite's and DuckDB's is still not known. Going by names alone dropped an edit to `food` when a rival changed `food-journal`, as a tester showed.
- **Test.** Two cases of `TestWhatARefreshSaysAndKeeps`, and `TestAKeptJournalFitsOnlyItsOwnDatabase`.
