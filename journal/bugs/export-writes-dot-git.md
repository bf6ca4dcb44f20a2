# A tenant planted git configuration in the operator's checkout

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The next `git status` ran the tenant's command.
- **Cause.** Imports took `.git`, and exports wrote it.
- **Fix.** Imports refuse it, except a restore, and exports skip it in any case of letters.
- **Test.** [faults/tenants/export-writes-dot-git.sh](../../faults/imports/export-writes-dot-git.sh), which fails at 9887434.
