# A mistyped revocation left the token valid

- **Found by.** A tester of the guards, a model that wrote none of the code.
- **How it showed.** `tenant revoke` with one wrong letter exited 0 in silence.
- **Cause.** A well-formed token that matched nothing was taken for a repeat of the call.
- **Fix.** It is an error. The leader remembers which calls took effect, so a true repeat still succeeds. The guess by a token's form is deleted.
- **Test.** `TestCommandsThatDidNotDoTheirJobFail`.
