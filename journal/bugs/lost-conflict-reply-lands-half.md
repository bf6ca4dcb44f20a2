# Half of the work landed after the reply with a conflict was lost

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** `commit` exited 5, the next `exec` worked, and the next `commit` landed without the dropped edit.
- **Cause.** A conflict counted as heard once the worker had replied.
- **Fix.** Clients confirm a conflict with a second call, and until then no read pays for it. A caller that does not ask to confirm, as none of 0.4 does, is treated as before, since it could never go on otherwise. A reply to an agent's `submit` that cannot be sent leaves the debts untold too.
- **Test.** `faults/clients/lost-conflict-reply-lands-half.sh`.
