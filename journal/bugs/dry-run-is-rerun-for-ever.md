# A dry run was run again for ever (fixed)

- **Who found it.** A tester of the fix for [a running script](refresh-rewrites-a-running-script.md), a model that wrote none of that code.
- **How it showed.** A dry run refreshed while it ran a program that rivals kept changing. Its agent started over 50 times in 35 s, and `--timeout 6s` did not end it. So did one that had a file open for writing.
- **Cause.** That fix runs the agent again. Other runs count an abort for it and come to reserve the file, but a dry run counts and reserves nothing.
- **Fix.** These reruns share the bound of those for unread messages: five, or none once `--max-attempts` is used up. Then the run aborts with the reason `limit`, and names the file.
- **Cost.** Such a dry run, or `--auto-apply`, now fails. Before either fix it went on with the changed program.
- **Test.** [faults/mount/dry-run-is-rerun-for-ever.sh](../../faults/refresh/dry-run-is-rerun-for-ever.sh). Both cases fail without the fix.
