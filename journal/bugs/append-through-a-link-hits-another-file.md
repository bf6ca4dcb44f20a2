# `append` wrote to another file

- **Who found it.** A tester of the libraries, a model that wrote none of the code.
- **How it showed.** In a directory that the shell had reached through a link, the line landed in the root's file.
- **Cause.** The path was joined to `$PWD`, and `..` was cleaned as text.
- **Fix.** It starts at the kernel's working directory, and links before a `..` are resolved. The rest is not looked up, since that would be a read.
- **Test.** [faults/libraries/append-through-a-link-hits-another-file.sh](../../faults/api/append-through-a-link-hits-another-file.sh).
