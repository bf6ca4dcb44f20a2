# Python ran a slow call twice

- **Found by.** A tester of the clients and the API, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run of 17 s committed twice on a healthy cluster.
- **Cause.** A call with no answer in 15 s was sent again, with no id.
- **Fix.** `call` gives a run an id, and waits twice as long each time while the gateway answers probes.
- **Test.** [faults/clients/python-call-times-out.sh](../../faults/times/python-call-times-out.sh), which fails at 9887434.
