# Holding by age

This amends [landing-any-mix](landing-any-mix.md). That policy was tuned for runs of seconds. On `coding-agents`, where every run lasts minutes, its backlog grew without bound.
