# `git checkout-index` missed a new file

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A run listed a copy from `git checkout-index -a --prefix`, and committed the list after a rival had added a file.

**Cause.** The command was taken to show no names.

**Fix.** It reads every name, and each file of which git has its own copy.

**Test.** `faults/run git/checkout-index-misses-a-new-file`.
