#!/usr/bin/env bash
# A host lists its past requests' headers. A hidden key is replaced, and stays valid for a while. It should still be masked in that list.
# Instead the next run reads all of it.
# Breaks: docs/coding-agents.md#hidden-keys.
# Cause (read): hiddenkey.Keys knows only the values that its own command could have sent, and the cluster keeps no replaced one.
# CONTROL=1 keeps the key.
. "$(dirname "$0")/../lib.sh"
must openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out host.pem -subj /CN=mock -addext subjectAltName=IP:127.0.0.1 -days 2
python3 -c '
import http.server, pathlib, ssl
past = []
class Lister(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        past.append(self.headers["User-Agent"])
        self.send_response(200)
        self.end_headers()
        self.wfile.write("\n".join(past).encode() + b"\n")
server = http.server.HTTPServer(("127.0.0.1", 0), Lister)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("host.pem", "key.pem")
server.socket = context.wrap_socket(server.socket, server_side=True)
pathlib.Path("port").write_text(str(server.server_port))
server.serve_forever()' 2>/dev/null & MOCK=$!
await 60 test -s port
host=127.0.0.1:$(cat port) key=sk-f03a9c51d7e24b68a1c09e5d3b7f4a26
SSL_CERT_FILE=$T/host.pem up
must by tenant set default --secret KEY=$key --for-host "$host"
# ask OPTIONS has a run call the host. It prints the reply backwards, which passes the mask on a run's output.
ask() { by run -- sh -c "curl -sSi --noproxy '' $1 https://$host/ | rev" 2>/dev/null | rev >reply; must grep -q ' 200 OK' reply; }
# shellcheck disable=SC2016
ask '-A $KEY'
[ -n "${CONTROL:-}" ] || must by tenant set default --secret KEY=sk-0123456789abcdef0123456789abcdef --for-host "$host"
ask ''
! grep -q $key reply || fail "the run has read the key"
