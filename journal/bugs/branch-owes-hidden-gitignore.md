# A branch owed a file that it could not read

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It was the top `.gitignore`.
- **Cause.** The runtime's own read was owed by the agent.
- **Fix.** What the tenant cannot see is not owed, and the next seal reads it again.
- **Test.** [faults/clients/branch-owes-hidden-gitignore.sh](../../faults/open-branches/branch-owes-hidden-gitignore.sh), which fails at 9887434.
