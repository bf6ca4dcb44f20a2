#!/bin/sh
# Runs Codex on a task. See docs/coding-agents.md.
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
END
exec /usr/local/lib/coding-agents/bin/codex exec --skip-git-repo-check --dangerously-bypass-approvals-and-sandbox -- "$1"
