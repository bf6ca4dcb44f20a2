# An open branch committed empty after a conflict that nobody heard of

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A `commit` was given up, the branch restarted, and the next `commit` exited 0.
- **Cause.** A conflict counted as told once a commit had been pending.
- **Fix.** It is told only when a reply has carried it, and `exec` fails until then.
- **Test.** [faults/clients/unheard-conflict-commits.sh](../../faults/open-branches/unheard-conflict-commits.sh), which fails at 9887434.
