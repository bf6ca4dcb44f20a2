#!/bin/bash
# An agent that has closed all its connections must be able to open another. After 64 requests to one allowed host that
# hangs, each given up with a timeout, the run reaches no host at all for as long as that one hangs.
# Breaks: docs/sandbox.md, "Reaching a model" and Limits: "connections to the socket, and to the proxy: 64 each", of which it holds none.
# CONTROL=1 gives up on 10 requests, not 70.
. "$(dirname "$0")/../lib.sh"
cat >hosts.py <<'END'
import os, socket
hung = socket.create_server(("127.0.0.1", 0), backlog=500)  # as if its process were stopped
sound = socket.create_server(("127.0.0.1", 0))
with open("ports.new", "w") as file:
    print(hung.getsockname()[1], sound.getsockname()[1], file=file)
os.rename("ports.new", "ports")
while True:
    with sound.accept()[0] as link:
        link.sendall(b"hello")
END
cat >agent.py <<'END'
import os, socket, sys, urllib.parse
proxy = urllib.parse.urlparse(os.environ["HTTPS_PROXY"])
def ask(port, seconds):
    with socket.create_connection((proxy.hostname, proxy.port), timeout=seconds) as link:
        link.sendall(b"CONNECT 127.0.0.1:%d HTTP/1.1\r\n\r\n" % port)
        with link.makefile("rb") as reply:
            return reply.read()
hung, sound, tries = map(int, sys.argv[1:])
for _ in range(tries):
    try:
        ask(hung, 0.05)
    except TimeoutError:
        pass
assert ask(sound, 45).endswith(b"hello")
END
python3 hosts.py & MOCK=$!
up
must timeout 10 sh -c 'until [ -e ports ]; do sleep 0.1; done'
read -r hung sound <ports
must by tenant set red --allow-host "127.0.0.1:$hung" --allow-host "127.0.0.1:$sound"
tries=70; [ -z "${CONTROL:-}" ] || tries=10
by run --tenant red -i -- python3 - "$hung" "$sound" $tries <agent.py || fail "with no connection open, the agent did not reach a sound host in 45 s"
echo ok
