# A review branch undid a rival's commit

- **Who found it.** A tester of import and export, a model that wrote none of the code.
- **How it showed.** `export --git --run` of an `--auto-apply` run that had ended in a conflict made a commit that took back the rival's lines.
- **Cause.** The export builds on the receipt's fork. That was the apply's, while the kept changes were made on the agent's.
- **Fix.** A receipt with kept changes has the oldest snapshot that any of them was made on as its fork. If that is from before a restore, the export is refused. Receipts that 0.4 wrote stay as they are.
- **Test.** `faults/bridge/review-branch-undoes-rival.sh`.
