# Codex could not resume after a diff that was not UTF-8

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** The run aborted at its first conflict.

**Cause.** Codex refuses such a prompt, and `submit` prints exact bytes.

**Fix.** `codex.sh` replaces those bytes in every prompt, with Node, which Codex needs anyway.

**Test.** `faults/clients/codex-cannot-resume-on-latin1.sh`.
