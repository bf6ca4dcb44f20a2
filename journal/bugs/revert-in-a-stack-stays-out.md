# A revert in a stack of imports stayed out

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Importing the revision again exited 0 without its files.
- **Cause.** Commits that another import had brought vouched for their reverted ancestors, and a note claimed commits that it had not brought.
- **Fix.** Such commits count one by one, and a note lists the imports that it relied on.
- **Test.** [faults/git/revert-in-a-stack-stays-out.sh](../../faults/git/revert-in-a-stack-stays-out.sh), which fails at 9887434.

Leaving borrowed commits out of a note was wrong: later imports then needed nobody. Naming the other import by its revision alone was wrong too, since a revert can bring an older note back. Random stacks of eight commits found both. That model saw 8 faults in 400 stacks at 9887434, and none in 1,600 after the fix.
