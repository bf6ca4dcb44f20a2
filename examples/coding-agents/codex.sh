#!/bin/sh
# Runs Codex on a task, and tells it of other runs' commits and of failed checks. See docs/coding-agents.md.
#
#   branchyard run --tenant coders -- sh -c "$(cat codex.sh)" codex 'Fix the parser, and commit.'
set -e
# Codex puts an rg of its own first on PATH. With no shell snapshot, each command's shell reads this afterwards.
cat >~/.profile <<'END'
PATH=/.branchyard/bin:$PATH
END
mkdir -p ~/.codex
cat >~/.codex/config.toml <<END
check_for_update_on_startup = false
analytics.enabled = false
feedback.enabled = false
features = { plugins = false, apps = false, shell_snapshot = false }
model_provider = "api"
model_providers.api = { name = "api", base_url = "${OPENAI_BASE_URL:-https://api.openai.com/v1}", env_key = "OPENAI_API_KEY" }
hooks.PostToolUse = [{ hooks = [{ type = "command", command = "branchyard refresh --hook", timeout = 3600 }] }]
hooks.Stop = [{ hooks = [{ type = "command", command = "branchyard refresh --hook", timeout = 3600 }] }]
END

codex() {
	/usr/local/lib/coding-agents/bin/codex exec --skip-git-repo-check --dangerously-bypass-approvals-and-sandbox \
		--dangerously-bypass-hook-trust "$@"
}
# Codex refuses a prompt that is not UTF-8, and news can be too long for an argument.
as_text() { node -e 'process.stdin.setEncoding("utf8").pipe(process.stdout)'; }
start() { { printf '%s\n' "$1"; cat; } | as_text | codex -; }
# The first that this script began. With --last it would be any that the model has begun since, or a blank one.
session() { find ~/.codex/sessions -name 'rollout-*.jsonl' -newer ~/.profile | sort | sed -En '1s/.*(.{36})\.jsonl$/\1/p'; }
resume() { id=$(session); printf '%s\n' "$1" | as_text | codex resume "${id:?Codex has kept no conversation}" -; }

preface='Your work has not landed yet. Mend whatever this shows, check that your work still holds, and commit again.
'
news=$(branchyard refresh)
if [ -z "$BRANCHYARD_STALE$BRANCHYARD_CHECK" ]; then
	start "$1${news:+

$preface$news}" # there is news if it starts from a stale snapshot
else
	start "$preface$news" # it is the --repair of an apply, and the report is on standard input
fi
while true; do
	status=0
	news=$(branchyard submit --mend) || status=$? # 6 after a conflict, 7 after a failed check
	[ $status = 6 ] || [ $status = 7 ] || exit $status
	resume "$preface$news"
done
