#!/bin/sh
# A stand-in for a coding agent in a Go repository: it searches, thinks, edits and tests.
#
#   agent.sh NUMBER SECONDS [TESTS-TO-SKIP]
set -eu
number=$1

# The search reads every file, so this run could never pass validation while others commit.
place=$(grep -rn '^func [A-Z]' . | grep -v -e '_test\.go:' -e '^\./_' | grep '^[^:]*\.go:' | sort | sed -n "${number}p")
file=${place%%:*}
line=$(echo "$place" | cut -d: -f2)
sleep "$2"

# Add a declaration after the function, an item to the changelog, and a module to a lockfile.
end=$(awk -v start="$line" 'NR >= start && (/^}/ || NR == start && /}$/) { print NR; exit }' "$file")
sed -i "${end}a\\\\nconst Agent$number = $number" "$file"
sed -i "0,/^- /s//- Add Agent$number.\\n- /" CHANGELOG.md
lockfile=$(find . -name go.sum | sort | head -n 1)
echo "example.com/agent$number v1.0.0/go.mod h1:$(printf '%032d' "$number" | base64)" >>"$lockfile"
LC_ALL=C sort -o "$lockfile" "$lockfile"

git status --short
go test -skip "${3-}" ./...
