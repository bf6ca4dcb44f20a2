# Python's `submit` failed on a replaced standard output

- **Who found it.** A tester of the fixes to repairs and clients, a model that wrote none of the code. Release 0.4 does not have it.
- **How it showed.** After `sys.stdout = io.TextIOWrapper(sys.stdout.detach())`, each call that submits raised `ValueError`.
- **Cause.** Flushing asked the detached stream whether it was closed. A stand-in with no `flush` failed too.
- **Fix.** A standard stream that cannot be flushed is passed over. A regular file that cannot be flushed still raises.
- **Test.** `faults/libraries/python-submit-fails-on-a-replaced-stdout.sh`.
