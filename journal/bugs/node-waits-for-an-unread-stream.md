# Node never ended beside an unread stream, and Python read no large file

- **Who found it.** A tester, a model that wrote none of either client.
- **How it showed.** A program that took one item of `watch`, `diff` or `files` with `next()` never exited. Python's `read` refused a file over 16 MiB, which both other clients gave.
- **Fix.** No connection keeps Node alive, and only a caller that waits does. Python's `read` streams, as the others do.
- **Tests.** The case `typescript` of `api/clients-keep-the-same-rules`, and [e2e/python_test.go](../../e2e/python_test.go).
