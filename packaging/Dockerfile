# An image for every kind of node. The build's context is a folder that holds the static binary:
#   docker build -t branchyard -f packaging/Dockerfile bin
# Agents use the programs under the base's /usr. This one has git, Python and a C compiler.
ARG BASE=python:3.13-bookworm
FROM $BASE
COPY branchyard /usr/local/bin/branchyard
VOLUME /var/lib/branchyard
# `doctor` tries its sandboxes in the temporary folder, which should be on a worker's file system.
ENV TMPDIR=/var/lib/branchyard
ENTRYPOINT ["/usr/local/bin/branchyard"]
