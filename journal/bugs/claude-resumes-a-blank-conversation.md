# `claude.sh` resumed a blank conversation

- **Who found it.** A tester who worked as a new user, a model that wrote none of the code.
- **How it showed.** The model ended in a work tree, and the conflict's diff went to a new conversation that never had the task.
- **Cause.** `--continue` goes by the working directory, and begins anew if it finds nothing.
- **Fix.** Both scripts resume their conversation by its id.
- **Test.** The tester's script, run by hand.
