#!/bin/bash
# `entry` and `set_entry` work on requirements.txt (key `flask`, value `==3.0.0`) and go.sum, whose format follows from the name.
# The policy gives both names the rule `keys`. An agent uses the calls on such a file that is new in this run.
# Should: write `flask==3.0.0` and `MODULE VERSION HASH`, and read `==2.0.0`; or fail.
# Does: takes the file for key=value. It commits `flask===3.0.0` and a go.sum line `MODULE VERSION=HASH`, and reads `=2.0.0`.
# CONTROL=1 commits the files in an earlier run.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up; with_call
printf '[[merge]]\npath = "requirements.txt"\nrule = "keys"\n[[merge]]\npath = "go.sum"\nrule = "keys"\n' >policy.toml; must by policy set policy.toml
make='echo flask==2.0.0 > requirements.txt; : > go.sum'
if [ -n "${CONTROL:-}" ]; then land "$make"; make=:; fi
by run -- sh -ec "$make
	$CALL entry requirements.txt flask > seen
	$CALL set_entry requirements.txt flask ==3.0.0
	$CALL set_entry go.sum 'golang.org/x/mod v0.20.0/go.mod' h1:hTbmBsO62+eylJbnUtE2MGJUyE7QWk4xUqPFrRgJ+7c=" >/dev/null 2>&1 || { echo refused; exit 0; }
got=$(by cat seen; by cat requirements.txt; by cat go.sum); echo "$got"
[ "$got" = '==2.0.0
flask==3.0.0
golang.org/x/mod v0.20.0/go.mod h1:hTbmBsO62+eylJbnUtE2MGJUyE7QWk4xUqPFrRgJ+7c=' ] || fail "the typed calls used the wrong format"
