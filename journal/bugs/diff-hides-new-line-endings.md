# `diff` hid a change of line endings

- **Who found it.** A tester of the clients and of ordinary tools, a model that wrote none of the code.
- **How it showed.** Under `text=auto`, a file that went from CRLF to LF got a bare header, and `git apply` refused the whole patch.
- **Cause.** Both sides were [cleaned](patch-of-crlf-file-does-not-apply.md) before they were compared.
- **Fix.** The workspace's bytes are compared, and the hunks are cleaned. So such a line is removed and added again, under a comment that counts each side's CRLFs. Raw hunks would not apply to an export that has LF.
- **Test.** [faults/tools/diff-hides-new-line-endings.sh](../../faults/commands/diff-hides-new-line-endings.sh), and `TestGitAppliesAPatchWhoseLineEndingsWereCleaned`.
