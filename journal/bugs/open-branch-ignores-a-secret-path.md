# An open branch ignored a `PATH` among the secrets

- **Who found it.** A tester of the fixes to checks and the mount, a model that wrote none of the code.
- **How it showed.** `branch exec` did not find a program that a run found. Release 0.4 did not have this.
- **Cause.** Secrets now go to each command, and the supervisor searched its own `PATH`.
- **Fix.** It searches the one that the command gets.
- **Test.** [faults/tenants/open-branch-ignores-a-secret-path.sh](../../faults/security/open-branch-ignores-a-secret-path.sh).
