#!/bin/bash
# ccache's key leaves out a file that the assembler includes. An object from a dry run's file must not land in another run's commit.
# Breaks: docs/sandbox.md#the-build-cache. CONTROL=1 leaves out the dry run.
. "$(dirname "$0")/../lib.sh"
up
land "echo '.include \"word.inc\"' >word.S; echo '.ascii \"landed\"' >word.inc"
[ -n "${CONTROL:-}" ] || must by run --dry-run -- sh -ec "echo '.ascii \"tried\"' >word.inc; ccache gcc -c word.S"
land 'ccache gcc -c word.S'
by cat word.o | grep -qa landed || fail "the object has the dry run's text"
echo ok
