# `git archive` missed new attributes

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** A run landed an archive with a file that a rival had marked `export-ignore`. `git add PATH` and `git check-ignore` told of a file that had been deleted.
- **Cause.** Git found these answers in trees and the index, with no recorded read.
- **Fix.** `archive` reads each `.gitattributes` above its paths, present or not. The others, and `stash push`, read the paths that they name. The cost: a run that names a file which it has not changed, even in a stash's message, conflicts with an edit of it.
- **Test.** [faults/tools/archive-misses-new-attributes.sh](../../faults/imports/archive-misses-new-attributes.sh).
