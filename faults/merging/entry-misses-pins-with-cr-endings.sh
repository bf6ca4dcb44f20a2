#!/usr/bin/env bash
# A requirements.txt starts with a comment, and its lines end in a bare CR (the variant `cr`), which pip reads as any other. `entry` should give the pin, or EINVAL
# as for other files that it does not understand. It says that there is none, and `set_entry` then adds a second, contradictory pin, which lands.
# Breaks: docs/agents.md, `entry` gives "the value, or nothing"; format/README.md, "fail with EINVAL if the file has the key in another form".
# Cause (read): merge/format/lines.go, `splitLines`, splits only at LF, so the whole file is one comment. The same holds for key=value.
# Repeats: 3 of 3. CONTROL=1 has CRLF.
. "$(dirname "$0")/../lib.sh"
up
end='\r'; [ -z "${CONTROL:-}" ] || end='\r\n'
land "printf '# pins${end}flask==2.0${end}six==1.0${end}' > requirements.txt"
printf '[[merge]]\npath = "requirements.txt"\nrule = "keys"\n' >policy.toml; must by policy set policy.toml
timeout 60 "$BY" run -- python3 -c 'import branchyard; branchyard.Branch().set_entry("requirements.txt", "flask", "==3.0")' || { echo refused; exit 0; }
! by cat requirements.txt | grep -q 'flask==2.0' || fail "the file now pins: $(by cat requirements.txt | tr '\r\n' '  ')"
