# A hidden key came back by a range, or with other signs escaped

- **Found by.** A model, with mock hosts on loopback.
- **How it showed.** From a host that echoes a header and serves ranges, `bytes=0-9` and `bytes=10-` gave the whole key. So did eleven ordinary ways to write a key that has signs, such as `%2B` beside a bare `/`, `\u003d`, `&#43;`, base64 for URLs, and Basic credentials in base64 again.
- **Cause.** The agent could choose the reply's shape, and the mask knew only what Go's own encoders write.
- **Fix.** Byte ranges, `Accept-Charset` and the compression of gRPC and Connect messages are taken out of requests, since a server may always ignore them. The mask covers each choice of escaped signs in six notations. A key of under 8 bytes, or one within a plain secret, is refused.
- **What it costs.** A download from a key's host cannot be resumed or split. A key with `/`, `+` and `=` has about 50 forms to look for, and one with no signs about 7. Three downloads of 256 MiB from a Python mock, on a busy machine, ran at 141 to 166 MB/s with the first and 217 to 276 with the second.
- **Not chosen.** Masking every long part of a key would let an agent extend a known part by guessing. Widening a range and trimming the reply would keep ranges, but needs a mask that keeps lengths.
- **What remains.** A host that cuts an echoed header short shows a key's start, and the agent chooses the header and its padding. docs/security.md says so.
- **Tests.** `TestAnEchoIsMaskedWhicheverSignsItsServerEscapes`, `TestAnAgentCannotAskForAnEchoInPiecesOrRecoded`, `TestProgramsUseAHiddenKeyWithNoSetUp`.
