# A restart from a snapshot forgot the description

- **Who found it.** A tester of agents' ordinary work, a model that wrote none of the code.
- **How it showed.** After `submit_or_restart`, the receipt had no message and no `read_history`.
- **Cause.** Loading the snapshot replaced the parts of the account that a restart spares.
- **Fix.** The restart puts those back, and the count of refreshes too.
- **Test.** The tester's script, run by hand.
