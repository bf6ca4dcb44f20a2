# Keys that an agent can use but not read

**Problem.** A secret was a variable, so `echo $KEY | base64` printed it, and any allowed host could be sent it. A trial as a new user found that this stopped adoption.

**Invariant.** A hidden key's bytes are never in a sandbox, and so in no log, receipt, snapshot, backup or commit. They leave the worker only in a request's headers,
over verified TLS, to one of the key's hosts. Package `hiddenkey` has one function that puts keys in, and one writer that takes them out.
Like any secret, the value is in the cluster's settings, and so in the sequencers' folders.

## Choices

Only the chosen way was built in each row.

| question | chosen | rejected, and why |
| --- | --- | --- |
| where the value is stored | a field of its own | a mark beside `secrets`: a node of 0.5 would ignore the mark, and hand out the value |
| the placeholder | a digest of the name | a random one for each run: one that is saved in `$HOME` would stop working after a snapshot or a move |
| the authority | one for each worker, only in memory | one for each cluster or tenant: it would have to be stored, rotated and backed up, and only a worker's own sandboxes meet it |
| trust | variables, and a read-only folder with the root's own list added | covering the system's list: Node, Java and Python's `requests` do not read it, and a slim image has none |
| the host | `--for-host` adds it to the allowed hosts | allowing it by implication: `--allow-host ''` would no longer close the network |
| patterns | refused | `*.example.com` often includes names that anyone can rent |
| the protocol | HTTP/1.1 on both sides | HTTP/2: one connection could take many of the worker's descriptors. WebSocket: its frames would need a mask of their own |

## What nearly let a key out

Each was found by reading `net/http`, and has a test.

- `ModifyResponse` is too early a place to mask. `ReverseProxy` passes on 1xx replies and trailers by other ways, so the mask is on the writer.
- A header's name has its case changed, and an error quotes a malformed reply in part. Such names are dropped, and such errors are not passed on.
- A transport writes whatever a host sends after a reply to the standard log. That line is filtered out.
- `GET x:https://other/` parses as an opaque address, which a transport would send on as it is.

A mask must hold back what may be the start of a key, and that delay tells whether a guess has begun well. So a run's output is masked for hidden keys only within each write.
A reply has to be masked across writes, so [its mask looks only at a key's first third](bugs/hidden-key-is-echoed-cut-short.md), and tells nothing of a guess past that.
A model's events end in a blank line, so nothing of them waits.

## What was tried

Each of these reached a mock on loopback that wanted the key, with no set-up beyond a way to the mock's address.

| program | trusts by | tried |
| --- | --- | --- |
| Claude Code 2.1.361, Node | `NODE_EXTRA_CA_CERTS` | Node 24's `fetch` and `https` in an image, and npm under Node 20. Node 20's own `fetch` uses no proxy at all |
| Codex 0.182.0, Go | `SSL_CERT_FILE` | on the worker's root. With its built-in provider, Codex tries a WebSocket and goes on over HTTP |
| curl, git | `CURL_CA_BUNDLE`, `GIT_SSL_CAINFO` | Basic authentication too, and curl in an image |
| Python | `SSL_CERT_FILE`, `REQUESTS_CA_BUNDLE` | 3.11, and 3.13 in an image with `urllib`, `requests`, `httpx` and `aiohttp` |
| Java | `javax.net.ssl.trustStore`, a PKCS #12 file with no password | 17, and 8 in an image that sets a password |

Debian's `wget` reads none of these, so `SYSTEM_WGETRC` names a file that leads it to the list.
A tester confirmed the variables of Go and `requests` in their sources, and those of curl, Node and OpenSSL in their own help. Those of Java, Cargo and AWS were not looked up.

## Cost

With curl and a Python mock on three cores of an overloaded machine, three times each:

| | plain tunnel | hidden key |
| --- | ---: | ---: |
| a request on a kept connection | 0.46 to 0.56 ms | 0.71 to 0.79 ms |
| a request on a new connection | 35 to 40 ms | 38 to 40 ms |
| a download of 512 MiB | 679 to 894 MB/s | 269 to 298 MB/s |

A tenant with no hidden key gets the same sandbox and the same tunnels as before.
