#!/usr/bin/env bash
# `git add . ':(exclude)FILE'` tells a run nothing of that file, and yet the run conflicts with a change to it. Release 0.4 landed it.
# Breaks: a run conflicts only over what it read or wrote.
# Cause: internal/worker/sandbox/gitshim/words.go, pathsOf, took an excluded path for a named one, and those of git add are reads.
# Repeats: 3 of 3. CONTROL=1 spells it ':!FILE'.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 | tee mine theirs'
magic='(exclude)'; [ -z "${CONTROL:-}" ] || magic='!'
must by branch open --id mine
must by branch exec mine -- sh -ec "echo 2 > mine; git add . ':${magic}theirs'"
land 'echo 2 > theirs'
by branch commit mine || fail "the run conflicted over a file that it had told git to leave out"
