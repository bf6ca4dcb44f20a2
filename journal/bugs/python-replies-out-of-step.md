# Python returned another file's content

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It followed an exception in the middle of a call.
- **Cause.** The unread reply stayed on the connection.
- **Fix.** An interrupted connection refuses further calls.
- **Test.** [faults/clients/python-replies-out-of-step.sh](../../faults/python/python-replies-out-of-step.sh), which fails at 9887434.
