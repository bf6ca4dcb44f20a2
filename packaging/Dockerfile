# An image for every kind of node. The build's context is a folder that holds the static binary:
#   CGO_ENABLED=0 go build -o bin/ ./cmd/branchyard
#   docker build -t branchyard -f packaging/Dockerfile bin
# To start a worker:
#   docker run -d --privileged --network host --memory 16g --stop-timeout 660 -e BRANCHYARD_JOIN_TOKEN \
#       branchyard serve --join g1:7431,g2:7431 --data /var/lib/branchyard/node
# Agents use the programs under the base's /usr, so choose it with --build-arg BASE=IMAGE. This one has git, Python and a C compiler.
ARG BASE=python:3.13-bookworm
FROM $BASE
COPY branchyard /usr/local/bin/branchyard
VOLUME /var/lib/branchyard
# `doctor` tries its sandboxes in the temporary folder, which should be on a worker's file system.
ENV TMPDIR=/var/lib/branchyard
ENTRYPOINT ["/usr/local/bin/branchyard"]
