# A tenant's only run was refused

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It had no runs going.
- **Cause.** Old offers were dropped from every queue.
- **Fix.** A tenant that waits only for its part keeps them.
- **Test.** [faults/shares/lone-run-refused.sh](../../faults/tenants/lone-run-refused.sh), which fails at 9887434.
