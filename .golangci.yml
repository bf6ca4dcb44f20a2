version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    # Imports go down the list in docs/architecture.md, and the roles never import each other. Tests may import anything.
    depguard:
      rules:
        cli:
          files: ["${base-path}/internal/cli/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/reexec
        reexec:
          files: ["${base-path}/internal/reexec/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
        bench:
          files: ["${base-path}/internal/bench/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/local
        local:
          files: ["${base-path}/internal/local/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
        sequencer:
          files: ["${base-path}/internal/sequencer/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/gateway
            - pkg: github.com/branchyard/branchyard/internal/worker
        store:
          files: ["${base-path}/internal/store/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/gateway
            - pkg: github.com/branchyard/branchyard/internal/worker
        gateway:
          files: ["${base-path}/internal/gateway/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/worker
        worker:
          files: ["${base-path}/internal/worker/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/gateway
        client:
          files: ["${base-path}/client/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/gateway
            - pkg: github.com/branchyard/branchyard/internal/worker
        cluster:
          files: ["${base-path}/internal/cluster/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/gateway
            - pkg: github.com/branchyard/branchyard/internal/worker
            - pkg: github.com/branchyard/branchyard/client
        workspace:
          files: ["${base-path}/internal/workspace/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/gateway
            - pkg: github.com/branchyard/branchyard/internal/worker
            - pkg: github.com/branchyard/branchyard/client
            - pkg: github.com/branchyard/branchyard/internal/cluster
        base:
          files: ["${base-path}/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/branchyard/branchyard/internal/check
            - pkg: github.com/branchyard/branchyard/internal/cli
            - pkg: github.com/branchyard/branchyard/internal/reexec
            - pkg: github.com/branchyard/branchyard/internal/bench
            - pkg: github.com/branchyard/branchyard/internal/local
            - pkg: github.com/branchyard/branchyard/internal/sequencer
            - pkg: github.com/branchyard/branchyard/internal/store
            - pkg: github.com/branchyard/branchyard/internal/gateway
            - pkg: github.com/branchyard/branchyard/internal/worker
            - pkg: github.com/branchyard/branchyard/client
            - pkg: github.com/branchyard/branchyard/internal/cluster
            - pkg: github.com/branchyard/branchyard/internal/workspace
        cores:
          files:
            - "${base-path}/internal/sequencer/ledger/*.go"
            - "${base-path}/internal/sequencer/consensus/*.go"
            - "${base-path}/internal/workspace/reservation/*.go"
            - "${base-path}/internal/store/replica/*.go"
            - "${base-path}/internal/worker/lifecycle/*.go"
            - "${base-path}/internal/worker/branch/*.go"
            - "${base-path}/internal/gateway/dispatch/*.go"
            - "${base-path}/internal/gateway/queue/schedule/*.go"
            - "!$test"
          deny:
            - pkg: net$
            - pkg: github.com/branchyard/branchyard/internal/cluster/rpc
            - pkg: github.com/branchyard/branchyard/internal/cluster/leaderclient
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Sleep)$
          msg: the simulation runs this package, so it must be given the time
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(sequencer/(ledger|consensus)|workspace/reservation|store/replica|worker/(lifecycle|branch)|gateway/(dispatch|queue/schedule))/
      - linters: [forbidigo]
        path: _test\.go$
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/branchyard/branchyard]
